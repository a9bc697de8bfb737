"""Three workers of a host group have pushed to one key, and wait in lockstep for a fourth, when the
operator sets min_count=2. Their sum was made without counts, so the three steps count as one:
all are acknowledged, and all are discarded. Before the change or after it, they would be applied.
Each step of a host group must count."""

import time

import paceline

from verdict import CONTROL, conclude

TRIES = 5


def main(control):
    group = "off" if control else "numa0"
    with paceline.local_cluster(mode="lockstep", stuck_timeout=600) as job:
        neighbours = [paceline.connect(job, name, host_group=group) for name in "abc"]
        last = paceline.connect(job, "d", host_group="off")
        seen = []
        for name in (f"t{number}" for number in range(TRIES)):
            tables = [worker.sparse(name, 1) for worker in neighbours]
            *steps, last_step = [worker.begin(timeout=60) for worker in [*neighbours, last]]
            tickets = [
                step.push({table: ([7], [[1]])}) for step, table in zip(steps, tables, strict=False)
            ]
            time.sleep(0.5)  # The fourth is still computing. Nothing shows that a sum is staged.
            paceline.set_table(name, job, min_count=2)
            for ticket in [*tickets, last_step.push()]:
                ticket.wait(60)
            seen.append(paceline.observe(job).read({name: [7]})[name].item())
        for worker in [*neighbours, last]:
            worker.close(60)
    print(f"expected: 3 in each of {TRIES} tables, from three saved steps with min_count=2")
    print(f"seen: {seen}")
    return 0 if seen == [3] * TRIES else 1


if __name__ == "__main__":
    conclude(main, CONTROL)
