"""moves_to_postgres.py SEEDS KEY DATABASE: stores each move in PostgreSQL once, whenever it is killed."""

import sys

import psycopg

import tidegate

BATCH_MAX = 1000


def main(seeds: str, key: str, database: str) -> None:
    with tidegate.connect(seeds, key) as client, psycopg.connect(database, autocommit=True) as db:
        # The last run's commit may still be on its way, and two runs at once would store everything twice.
        db.execute("select pg_advisory_lock(hashtext('moves'))")
        [(cursor,)] = db.execute("select cursor from place")
        moves, batch = client.subscribe("moves", cursor=cursor), []
        for item in moves:
            if item["event"] == "gap":
                sys.exit(
                    f"moves of shard {item['shard']} were {item['reason']}; compare the table with the yard"
                )
            batch.append((item["message"]["id"], item["message"]["carrier"]))
            if len(batch) == BATCH_MAX or not moves.ready:
                with db.transaction():
                    db.cursor().executemany("insert into moves (id, carrier) values (%s, %s)", batch)
                    db.execute("update place set cursor = %s", [moves.cursor])
                batch.clear()


if __name__ == "__main__":
    main(*sys.argv[1:])
