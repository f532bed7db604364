"""job_feed.py SEEDS KEY DATABASE: brings in the jobs of a PostgreSQL table, each once, whenever it is killed."""

import sys
import time

import psycopg

import tidegate

TERMS = tidegate.Terms("normal", within_ms=2000)
# No further try would help.
LASTING = {"id_reused", "handler_failed", "no_handler", "forbidden", "too_large", "retired"}
# The dispatcher keeps the jobs that are not done in its state, so it is given only so many at a time.
OPEN_MAX = 300
NEXT_JOBS = """
select id, zone from jobs where not is_sent order by id
limit greatest(0, %s - (select count(*) from jobs where is_sent) + (select count(*) from moves))
"""


def main(seeds: str, key: str, database: str) -> None:
    with tidegate.connect(seeds, key) as client, psycopg.connect(database, autocommit=True) as db:

        def send(job: int, zone: str) -> tidegate.Sent:
            fields = {"id": job, "container": f"MSKU{job:07}", "zone": zone, "crane": ""}
            return client.send("dispatcher/0", "job", fields, TERMS, id=str(job))

        while True:
            sends = {job: send(job, zone) for job, zone in db.execute(NEXT_JOBS, [OPEN_MAX])}
            reports = {job: sent.outcome() for job, sent in sends.items()}
            delivered = [job for job, report in reports.items() if report.delivered]
            db.execute("update jobs set is_sent = true where id = any(%s)", [delivered])
            for job, report in reports.items():
                if report.reason in LASTING:
                    sys.exit(f"job {job}: {report.detail}")
            if not delivered:
                time.sleep(0.1)


if __name__ == "__main__":
    main(*sys.argv[1:])
