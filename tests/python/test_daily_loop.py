import re

import pytest


@pytest.mark.parametrize("home", ["folder", "bucket"])
def test_three_days_with_a_bad_file_that_is_never_served(python, repository, home, request):
    arguments = [request.getfixturevalue("bucket") / "daily"] if home == "bucket" else []
    with python(repository / "examples" / "daily" / "three_days.py", *arguments) as process:
        output, _ = process.communicate()
    assert process.returncode == 0
    lines = re.findall(r"day (\d), ([a-z ]+): (\d+) examples trained, served loss (\S+)", output)
    examples = {(int(day), event): int(count) for day, event, count, _ in lines}
    loss = {(int(day), event): float(loss) for day, event, _, loss in lines}

    assert [when for when in loss if when[1] == "held back"] == [(2, "held back")]
    assert [examples[day, "night"] for day in (1, 2, 3)] == [40_000, 60_000, 90_000]
    assert examples[2, "afternoon"] == examples[2, "noon"] == examples[2, "held back"] - 10_000
    assert loss[2, "held back"] == loss[2, "noon"]
    assert abs(loss[2, "afternoon"] - loss[2, "noon"]) < 0.02
    for day in (1, 2, 3):
        assert loss[day, "night"] < min(0.5, loss[day, "morning"] - 0.05)
    assert "predict as the server does" in output
