"""Runs a test on the `tidegate` command itself. TIDEGATE may name a built one."""

import os
import subprocess
import sys

sys.path.insert(0, "testing/bugs/turns")
import rig

CARRIERS = '[[actors]]\ntype = "carrier"\ncount = {}\nequipment = true\n{}\n[[endpoint]]\nname = "drive"\neach = "carrier"\n'
QUAY = (
    CARRIERS.format(3, "")
    + '[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\n[[endpoint]]\nname = "hoist"\neach = "crane"\n'
)
TRIP = '[[synchronizer]]\nname = "brake"\nscope = ["crane", "carrier"]\ntrips = [{ message = "stop", resume = "resume" }]\n'


def main(test):
    if "TIDEGATE" not in os.environ:
        lab = (
            os.environ.get("TURNS_LAB")
            or subprocess.run(
                ["testing/bugs/build", "turns"], stdout=subprocess.PIPE, text=True
            ).stdout.strip()
        )
        if not lab:
            sys.exit(2)
        os.environ["TIDEGATE"] = os.path.join(os.path.dirname(lab), "tidegate")
    os.environ["TURNS_LAB"] = os.environ["TIDEGATE"]
    rig.main(test)


def bring(button, carrier):
    """The carrier publishes the job to the topic `jobs`."""
    button.until_delivered(carrier, "resume", within=1000)
    button.until_delivered(carrier, "bring", {"container": carrier, "crane": "crane/0"}, "normal", 1000)
