"""Reads one version of a table with one process per shard, and counts the values of one column.

Usage: read_in_parallel.py URL TABLE COLUMN
"""

import collections
import concurrent.futures
import sys

import psycopg
from psycopg import sql
from psycopg.conninfo import make_conninfo

SPLITS_QUERY = "SELECT split, fdrepair.locate_split(split) FROM unnest(fdrepair.split_table(%s)) AS split"


def count_values(conninfo: str, query: str) -> collections.Counter[str]:
    with psycopg.connect(conninfo) as connection:
        with connection.cursor().copy(f"COPY ({query}) TO STDOUT".encode()) as copy:
            return collections.Counter(value for (value,) in copy.rows())


def main() -> None:
    url, table, column = sys.argv[1:]
    # This transaction keeps the version pinned until every split has been read.
    with psycopg.connect(url) as connection:
        template = sql.SQL("SELECT {} FROM {} WHERE ")
        select = template.format(sql.Identifier(column), sql.Identifier(table))
        conninfos, queries = [], []
        for condition, address in connection.execute(SPLITS_QUERY, [table]):
            host, _, port = address.rpartition(":")
            # The node of the URL serves a split whose own node is unreachable.
            hosts = f"{host.strip('[]')},{connection.info.host}"
            ports = f"{port},{connection.info.port}"
            conninfos.append(
                make_conninfo(url, host=hosts, port=ports, connect_timeout=10)
            )
            queries.append(select.as_string(connection) + condition)
        counts: collections.Counter[str] = collections.Counter()
        with concurrent.futures.ProcessPoolExecutor() as pool:
            for split_counts in pool.map(count_values, conninfos, queries):
                counts.update(split_counts)
    for value, count in counts.most_common(10):
        print(f"{count}\t{value!r}")


if __name__ == "__main__":
    main()
