"""A rollback past an edit between two loops raises nothing. The second loop goes back, and trains
on without the edit.

In the control the checkpoint has the edit.
Promise: docs/pytorch.md: a rollback past what the script has finished raises RolledBack
Kind: wrong answer
"""

from one_weight import a_pass, is_wrong, launch

import paceline

import verdict


def main(job, scratch, control):
    try:
        with launch(job, run="day") as script:
            script.train_pass("first", 10)
            paceline.checkpoint(scratch / "before", job)
            script.scale(0)
            paceline.checkpoint(scratch / "after", job)
            for at, _ in enumerate(script.optimizer.steps(a_pass("second", 10))):
                script.step()
                if at == 3:
                    paceline.restore(
                        scratch / ("after" if control else "before"), job, replace=True
                    )
    except paceline.RolledBack as error:
        print("RolledBack:", error)
        return control
    return is_wrong(job, 10)


verdict.conclude(verdict.on_patient_cluster, main)
