import re

import pytest


@pytest.mark.parametrize("home", ["folder", "bucket"])
def test_three_days_with_a_rollback_and_a_server_that_follows(python, repository, home, request):
    arguments = [request.getfixturevalue("bucket") / "daily"] if home == "bucket" else []
    with python(repository / "examples" / "daily" / "three_days.py", *arguments) as process:
        output, _ = process.communicate()
    assert process.returncode == 0
    lines = re.findall(r"day (\d), ([a-z ]+): (\d+) examples trained, served loss (\S+)", output)
    examples = {(int(day), event): int(count) for day, event, count, _ in lines}
    loss = {(int(day), event): float(loss) for day, event, _, loss in lines}

    assert [when for when in loss if when[1] == "rolled back"] == [(2, "rolled back")]
    assert [examples[day, "night"] for day in (1, 2, 3)] == [40_000, 60_000, 90_000]
    assert examples[2, "rolled back"] == examples[2, "noon"]
    assert (
        abs(loss[2, "rolled back"] - loss[2, "noon"])
        < 0.02
        < loss[2, "afternoon"] - loss[2, "noon"]
    )
    for day in (1, 2, 3):
        assert loss[day, "night"] < min(0.5, loss[day, "morning"] - 0.05)
    assert "predict as the server does" in output
