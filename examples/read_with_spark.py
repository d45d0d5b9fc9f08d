"""Reads one version of a table into Spark, with one task per shard, and counts a column's values.

Usage: spark-submit --jars postgresql.jar read_with_spark.py URL TABLE COLUMN
"""

import sys

import psycopg
from pyspark.sql import SparkSession  # type: ignore

SPLITS_QUERY = "SELECT split, fdrepair.locate_split(split) FROM unnest(fdrepair.split_table(%s)) AS split"


def main() -> None:
    url, table, column = sys.argv[1:]
    spark = SparkSession.builder.getOrCreate()
    # This transaction keeps the version pinned until Spark has read every split.
    with psycopg.connect(url) as connection:
        splits = connection.execute(SPLITS_QUERY, [table]).fetchall()
        info = connection.info
        addresses = {f"{info.host}:{info.port}", *(address for _, address in splits)}
        # Each task connects to a random one of the nodes that it can reach.
        rows = spark.read.jdbc(
            f"jdbc:postgresql://{','.join(addresses)}/{info.dbname}?loadBalanceHosts=true",
            table,
            predicates=[condition for condition, _ in splits],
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
