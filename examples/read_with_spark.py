"""Reads one version of a table into Spark, with one task per shard, and counts a column's values.

Usage: spark-submit --jars postgresql.jar read_with_spark.py URL TABLE COLUMN
"""

import sys

import psycopg
from pyspark.sql import SparkSession  # type: ignore


def main() -> None:
    url, table, column = sys.argv[1:]
    spark = SparkSession.builder.getOrCreate()
    # This transaction keeps the version pinned until Spark has read every split.
    with psycopg.connect(url) as connection:
        splits = connection.execute("SELECT unnest(fdrepair.split_table(%s))", [table])
        info = connection.info
        rows = spark.read.jdbc(
            f"jdbc:postgresql://{info.host}:{info.port}/{info.dbname}",
            table,
            predicates=[condition for (condition,) in splits],
            properties={
                "driver": "org.postgresql.Driver",
                "user": info.user,
                "password": info.password,
                "fetchsize": "10000",
            },
        )
        print(f"{rows.rdd.getNumPartitions()} tasks")
        rows.groupBy(column).count().orderBy("count", ascending=False).show(10)


if __name__ == "__main__":
    main()
