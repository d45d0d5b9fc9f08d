"""psycopg 3 at its default settings. ClientProgramsProcessTest supplies SQL_URL."""

import os
import unittest
from decimal import Decimal

import psycopg
from psycopg import errors

SPECIAL_TEXT = "a'b\\c\t\"é\n,"


class PsycopgTest(unittest.TestCase):
    def setUp(self) -> None:
        self.connection = psycopg.connect(os.environ["SQL_URL"])
        self.addCleanup(self.connection.close)
        self.connection.execute(
            "CREATE TABLE IF NOT EXISTS notes (id text PRIMARY KEY, note text)"
        )
        self.connection.commit()

    def select_notes(self, *keys: object) -> list[object]:
        query = "SELECT note FROM notes WHERE id = ANY(%s)"
        return [row[0] for row in self.connection.execute(query, [list(keys)])]

    def test_parameters_are_stored_as_text_also_once_prepared(self) -> None:
        values = [SPECIAL_TEXT, "", None, 70_000, Decimal("1.50")] + ["x"] * 8
        for key, value in enumerate(values):
            self.connection.execute("INSERT INTO notes VALUES (%s, %s)", (key, value))
            self.connection.commit()
        expected = [None if value is None else str(value) for value in values]
        self.assertEqual(self.select_notes(*range(len(values))), expected)
        self.connection.rollback()

    def test_reset_query_of_asyncpg_pools_restores_the_settings(self) -> None:
        self.connection.autocommit = True
        self.connection.execute("SET statement_timeout = '1h'")
        self.connection.execute(
            "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;"
        )
        cursor = self.connection.execute("SHOW statement_timeout")
        self.assertEqual(cursor.fetchall(), [("0",)])

    def test_client_side_literals_keep_special_characters(self) -> None:
        cursor = psycopg.ClientCursor(self.connection)
        cursor.execute("INSERT INTO notes VALUES ('literal', %s)", [SPECIAL_TEXT])
        self.connection.commit()
        self.assertEqual(self.select_notes("literal"), [SPECIAL_TEXT])

    def test_nested_transaction_rolls_back_to_its_savepoint(self) -> None:
        with self.connection.transaction():
            self.connection.execute("INSERT INTO notes VALUES ('nested', 'outer')")
            with (
                self.assertRaises(errors.UniqueViolation),
                self.connection.transaction(),
            ):
                self.connection.execute("UPDATE notes SET note = 1 WHERE id = 'nested'")
                self.connection.execute("INSERT INTO notes VALUES ('nested')")
        self.assertEqual(self.select_notes("nested"), ["outer"])

    def test_copy_round_trip(self) -> None:
        rows = [("copy-1", SPECIAL_TEXT), ("copy-2", None), ("copy-3", "")]
        with self.connection.cursor().copy("COPY notes FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
        self.connection.commit()
        query = "SELECT * FROM notes WHERE id BETWEEN 'copy-1' AND 'copy-3'"
        with self.connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
            self.assertEqual(sorted(copy.rows()), rows)

    def test_batch_across_partitions_is_atomic_by_default(self) -> None:
        self.connection.autocommit = True
        cursor = self.connection.cursor()
        rows = [("batch-1", "a"), ("batch-2", "b"), ("batch-1", "c")]
        with self.assertRaises(errors.UniqueViolation):
            cursor.executemany("INSERT INTO notes VALUES (%s, %s)", rows)
        self.assertEqual(self.select_notes("batch-1", "batch-2"), [])
        cursor.executemany("INSERT INTO notes VALUES (%s, %s)", rows[:2])
        self.assertEqual(self.select_notes("batch-1", "batch-2"), ["a", "b"])

    def test_batch_keeps_earlier_rows_with_atomic_batches_off(self) -> None:
        self.connection.autocommit = True
        cursor = self.connection.cursor()
        cursor.execute("SET fdrepair.atomic_batches = off")
        rows = [("single-1", "a"), ("single-2", "b"), ("single-1", "c")]
        with self.assertRaises(errors.UniqueViolation):
            cursor.executemany("INSERT INTO notes VALUES (%s, %s)", rows)
        self.assertEqual(self.select_notes("single-1", "single-2"), ["a", "b"])

    def test_results_of_every_size_arrive_over_tls(self) -> None:
        """Hangs if the server sends TLS records of more than 8 KiB."""
        self.assertTrue(self.connection.pgconn.ssl_in_use)
        for total_length in range(16_000, 40_000, 100):
            lengths = [4_000] * (total_length // 4_000) + [total_length % 4_000]
            query = ";".join(f"SELECT '{'x' * length}'" for length in lengths)
            self.assertEqual(self.connection.execute(query).fetchone(), ("x" * 4_000,))

    def test_binary_count_is_an_integer(self) -> None:
        query = "SELECT count(*) FROM notes WHERE note = 'absent'"
        self.assertEqual(self.connection.execute(query, binary=True).fetchone(), (0,))


if __name__ == "__main__":
    unittest.main()
