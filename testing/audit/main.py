"""Audits Sennit against its promises, from the outside. Exits with 0 only if every check passes."""

import argparse
import gc
import multiprocessing
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import applications
import backups
import disputes
import self_tests
import interface
import ledgers
import safety
import security
import timing
import trespass
from cluster import Cluster, Stuck
from drills import DRILLS, Drill
from record import Record
from trial import FAULTS, SCENARIOS, Trial

# Each has its own load and checks, and can be run by itself.
SCRIPTS = {"crowd": ["--outages"], "raises": ["--outages"], "kafka_clients": ["--outages"], "expiries": [], "walk": []}


def checks_of(record):
    if record.marks["posting"]:
        return ledgers.CHECKS + (disputes.KEY_CHECKS if record.marks["retried"] else []) + (disputes.COUNT_CHECKS if record.marks["tallies"] else [])
    optional = (applications.CHECKS if record.marks["produced"] else []) + (backups.CHECKS if record.marks["restored"] else [])
    optional += backups.APPLICATION_CHECKS if record.marks["restored_stock"] else []
    optional += timing.PATH_CHECKS if record.marks["open_path"] else []
    optional += trespass.CHECKS if record.marks["trespass"] else []
    return safety.CHECKS + timing.CHECKS + optional


def is_timed(check):
    return hasattr(check, "limit_s")


def circumstances(record, began, seconds):
    fault = [mark["what"] for mark in record.marks["fault"] if mark["at"] <= began][-1:]
    samples = [each for each in record.marks["machine"] if began <= each["at"] <= began + min(seconds, 10) + 0.5]
    load, stall = (max((each[field] for each in samples), default=0) for field in ("load", "stall"))
    return f"at {began:.3f} in {''.join(fault)}; load {load:.0f}, slowest bare sync {stall:.2f} s"


def judge(record, check):
    """Gives how many chances the check had, a remark, and its complaints."""
    found = list(check(record))
    if not is_timed(check):
        return len(found), "", [complaint for complaint in found if complaint]
    late = sorted((each for each in found if each[0] > check.limit_s), reverse=True)[:100]
    remark = f"worst {max(found)[0]:.3f} s of {check.limit_s} s" if found else ""
    return len(found), remark, [f"{what} took {took:.2f} s ({circumstances(record, at, took)})" for took, at, what in late]


def in_a_copy(record, check, forge):
    """Judges in a forked process, so that a forgery spoils only that process's copy of the record."""
    ours, theirs = multiprocessing.Pipe(duplex=False)

    def work():
        if forge:
            getattr(self_tests, check.__name__)(record)
        chances, remark, complaints = judge(record, check)
        theirs.send((chances, remark, len(complaints), complaints[:3]))

    multiprocessing.get_context("fork").Process(target=work).start()
    theirs.close()
    return ours


def judge_all(record, forge=False):
    checks, width = checks_of(record), min(8, multiprocessing.cpu_count())
    for start in range(0, len(checks), width):
        running = [(check, in_a_copy(record, check, forge)) for check in checks[start:start + width]]
        yield from ((check, *pipe.recv()) for check, pipe in running)


def report(folder, forge):
    gc.disable()
    record, passed = Record(folder / "record"), True
    outcomes = Counter(attempt.outcome for append in record.appends.values() for attempt in append.attempts)
    outcomes.update(mark["outcome"] for mark in record.marks["posted"])
    loads = [sample["load"] for sample in record.marks["machine"]]
    print(f"  appends {dict(outcomes)}, {sum(len(leg.deliveries) for leg in record.legs)} deliveries; "
          f"load {min(loads):.0f} to {max(loads):.0f}")
    print(f"  faults: {', '.join(mark['what'] for mark in record.marks['fault'])}")
    for mark in record.marks["unhealthy"]:
        print(f"  LATE     the last of those faults ended the run: {mark['what']}")
        passed = False
    for check, chances, remark, count, complaints in judge_all(record):
        verdict = ("LATE" if is_timed(check) else "BROKEN") if count else "kept" if chances else "untested"
        print(f"  {verdict:8} {check.__doc__.split(':')[0]:8} {check.__name__:30} {chances:8} chances  {remark}")
        for complaint in complaints:
            print(f"      {complaint[:1500]}")
        passed &= not count
    if forge and not record.marks["unhealthy"]:
        missed = [check.__name__ for check, _, _, count, _ in judge_all(record, forge=True) if not count]
        print(f"  {len(checks_of(record)) - len(missed)} of {len(checks_of(record))} forgeries were caught", *missed)
        passed &= not missed
    return passed


def in_a_folder(title, work):
    """Keeps the logs, disks and record only if `work` fails."""
    print(title, flush=True)
    folder = Path(tempfile.mkdtemp(prefix="sennit-audit-"))
    try:
        passed = work(folder)
    except Stuck as stuck:
        print(f"  BROKEN   {stuck}")
        passed = False
    if passed:
        shutil.rmtree(folder)
    else:
        print(f"  The evidence is in {folder}")
    sys.stdout.flush()
    return passed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="*", default=[1, 2, 3], help="one run for each")
    parser.add_argument("--rate", type=int, default=1000, help="pipelined appends a second in each region")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--scenarios", "--ordeals", nargs="*", choices=[*SCENARIOS, *DRILLS, *SCRIPTS], default=[*SCENARIOS, *DRILLS, *SCRIPTS], help="further runs")
    parser.add_argument("--scenario-seed", "--ordeal-seed", type=int, default=4, metavar="SEED")
    parser.add_argument("--no-probes", action="store_true", help="leave out the probes of the interface and of tokens")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge the evidence that a run left")
    parser.add_argument("--excuse-slow-nodes", action="store_true", help="on a busy machine, go on though a node is set aside")
    parser.add_argument("--upgraded", action="store_true", help="found each cluster with $SENNIT_OLD_BINARY, and upgrade it by stop and start")
    options = parser.parse_args()
    Cluster.is_upgraded = options.upgraded
    Cluster.excuses_slow_nodes = options.excuse_slow_nodes
    self_tests.only_small_pages_are_timed_apart()
    self_tests.unknown_retries_fail()
    if options.judge:
        return report(options.judge, forge=False)

    results = [] if options.no_probes else [in_a_folder("The interface", interface.check), in_a_folder("Tokens", security.check)]
    for seed in options.seeds:
        def trial(folder):
            Trial(folder, seed, options.rate).run(options.faults)
            return report(folder, forge=seed == options.seeds[0] and options.faults == FAULTS)
        results.append(in_a_folder(f"Seed {seed}", trial))
    for name in options.scenarios:
        if name in SCRIPTS:
            print(f"The script {name}")
            command = [sys.executable, Path(__file__).with_name(f"{name}.py"), str(options.scenario_seed), *SCRIPTS[name]]
            results.append(subprocess.run(command).returncode == 0)
            continue

        def scenario(folder):
            if name in DRILLS:
                Drill(folder, options.scenario_seed, options.rate).run(name)
                return report(folder, forge=False)
            dev_options, faults = SCENARIOS[name]
            Trial(folder, options.scenario_seed, options.rate, dev_options).run(faults)
            return report(folder, forge=name in ("applications", "bucket"))
        results.append(in_a_folder(f"The scenario {name}", scenario))
    print("Every check passed." if all(results) else "The audit FAILED.")
    return all(results)


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    sys.exit(0 if main() else 1)
