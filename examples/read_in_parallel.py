"""Reads one version of a table with one process per shard, and counts the values of one column.

Usage: read_in_parallel.py URL TABLE COLUMN
"""

import collections
import concurrent.futures
import sys

import psycopg
from psycopg import sql


def count_values(url: str, query: str) -> collections.Counter[str]:
    with psycopg.connect(url) as connection:
        rows = connection.cursor().stream(query.encode())
        return collections.Counter(value for (value,) in rows)


def main() -> None:
    url, table, column = sys.argv[1:]
    # This transaction keeps the version pinned until every split has been read.
    with psycopg.connect(url) as connection:
        template = sql.SQL("SELECT {} FROM {} WHERE ")
        select = template.format(sql.Identifier(column), sql.Identifier(table))
        splits = connection.execute("SELECT unnest(fdrepair.split_table(%s))", [table])
        queries = [select.as_string(connection) + condition for (condition,) in splits]
        counts: collections.Counter[str] = collections.Counter()
        with concurrent.futures.ProcessPoolExecutor() as pool:
            for split_counts in pool.map(count_values, [url] * len(queries), queries):
                counts.update(split_counts)
    for value, count in counts.most_common(10):
        print(f"{count}\t{value!r}")


if __name__ == "__main__":
    main()
