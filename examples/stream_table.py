"""Streams one version of a table and counts the values of one column.

Usage: PGPASSFILE=DIR/pgpass python3 stream_table.py SQL_URL TABLE COLUMN
"""

import argparse
from collections import Counter
from collections.abc import Iterator

import psycopg
from psycopg import sql
from psycopg.rows import dict_row

ROWS_PER_FETCH = 10_000


def stream_rows(url: str, table: str) -> Iterator[dict[str, str | None]]:
    """Yields every row of one table version, even if a pass commits meanwhile."""
    # A named cursor stays on the server, so only one batch is in memory here.
    with (
        psycopg.connect(url, row_factory=dict_row) as connection,
        connection.cursor(name="table_rows") as cursor,
    ):
        cursor.itersize = ROWS_PER_FETCH
        cursor.execute(sql.SQL("SELECT * FROM {}").format(sql.Identifier(table)))
        yield from cursor


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("url", "table", "column"):
        parser.add_argument(name)
    arguments = parser.parse_args()
    rows = stream_rows(arguments.url, arguments.table)
    value_counts = Counter(row[arguments.column] for row in rows)
    for value, row_count in value_counts.most_common():
        print(f"{row_count}\t{value!r}")


if __name__ == "__main__":
    main()
