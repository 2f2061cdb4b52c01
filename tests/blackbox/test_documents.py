"""The documents and --help tell the truth: the guide is followed word for word, and no command or link is stale."""

import functools
import os
import re
import shlex
import signal
import subprocess
from pathlib import Path

import pytest
from live import WALL_CLOCK, Plant, eventually, plants
from product import CORVANE, REPOSITORY, corvane

DOCUMENTS = [REPOSITORY / "README.md", REPOSITORY / "CONTRIBUTING.md", *sorted((REPOSITORY / "docs").rglob("*.md"))]
BLOCK = re.compile(r"^```(\w*)\n(.*?)^```", re.M | re.S)

# These only look, so a reader would repeat them until the plant has caught up.
LOOKS = ("corvane status", "corvane log", "corvane box list", "corvane route list wedge")


@functools.cache
def help_of(*command):
    done = corvane(*command, "--help")
    assert done.returncode == 0, done.stderr
    return done.stdout


def commands_under(*command):
    return re.findall(r"^  (\w[\w-]*) ", help_of(*command).partition("Subcommands:")[2].partition("\n\n")[0], re.M)


def every_command(*command):
    return [command] + [each for name in commands_under(*command) for each in every_command(*command, name)]


def assert_understood(line):
    """The command exists, and so does each of its options, and each show or scenario of ours that it names."""
    words = shlex.split(re.split(r" \| | > | &", line)[0], comments=True)[1:]
    command = ()
    while commands_under(*command) and not words[0].startswith("--"):
        assert words[0] in commands_under(*command), line
        command += (words.pop(0),)
    for word in words:
        assert not word.startswith("--") or re.search(rf"[ ,]{word}\b", help_of(*command).partition("Example")[0]), line
        assert not word.startswith(("shows/", "scenarios/")) or (REPOSITORY / word).exists(), line


def test_the_help_of_every_command_has_examples_that_it_understands():
    for command in every_command():
        examples = re.findall(r"^  (corvane .*?)(?:  .*)?$", help_of(*command), re.M)
        assert examples, command
        for example in examples:
            assert_understood(example)


def test_only_a_stand_in_is_called_one():
    assert [command for command in every_command() if "Only the rig" in help_of(*command)] == [("wall",)]


def test_every_command_that_a_message_says_to_run_is_whole():
    texts = (re.sub(r'"\s*\n\s*"', "", path.read_text()) for path in (REPOSITORY / "src").rglob("*.[ch]pp"))
    advice = {line for text in texts for line in re.findall(r'"[^"\n]*\b[Rr]un `(corvane [^`"]*)`(?! again)', text)}
    assert len(advice) > 15
    for line in advice:
        assert_understood(line)
        words = line.partition(" --")[0].split()[1:]
        command = max((each for each in every_command() if list(each) == words[: len(each)]), key=len)
        needed = re.findall(r"(?<= )[A-Z]+\b", re.search("Usage: (.*)", help_of(*command))[1])
        assert len(words) - len(command) >= len(needed), line


def test_a_misspelt_or_missing_command_gets_the_right_one():
    assert 'did you mean "status"' in corvane("stauts").stderr
    assert 'did you mean "recall"' in corvane("scene", "recal", "encore").stderr
    assert (corvane().returncode, corvane("route").stderr) == (2, help_of("route"))


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: path.name)
def test_a_documents_commands_and_links_are_not_stale(document):
    text = document.read_text()
    for _, block in BLOCK.findall(text):
        for line in re.findall(r"^(?:\$ )?(?:build/)?(corvane .*)", block.replace("\\\n", " "), re.M):
            assert_understood(line)
    for link in re.findall(r"\]\(([^)#:]+)[#)]", text):
        assert (document.parent / link).exists(), link


def pattern_of(shown):
    """Measured figures may differ, and `...` is any lines. A single digit is a count, and must be right."""
    lines = []
    for line in shown.splitlines():
        parts = re.split(r"(\d[\d,.]+|anna| +)", line)
        loose = lambda part: " +" if part.isspace() else r"\S+"
        exact = "".join(loose(part) if index % 2 else re.escape(part) for index, part in enumerate(parts))
        lines.append(r"(?:.*\n)*" if line == "..." else exact + r" *\n")
    return re.compile("".join(lines))


class Reader:
    """Follows the guide in `folder`, with one terminal for the show and another for all else."""

    def __init__(self, folder):
        self.folder, self.show, self.printed = folder, None, folder / "first terminal"
        self.environment = os.environ | {"PATH": f"{Path(CORVANE).parent}:{os.environ['PATH']}"}

    def start(self, command, output):
        options = {"cwd": self.folder, "env": self.environment, "stdout": output, "stderr": subprocess.STDOUT}
        return subprocess.Popen("exec " + command, shell=True, text=True, start_new_session=True, **options)

    def write(self, block):
        with open(self.folder / re.match(r"# ([\w.]+)", block)[1], "a") as file:
            file.write(block)

    def enter(self, command, shown):
        expected, run = pattern_of(shown), lambda: self.start(command, subprocess.PIPE).communicate(timeout=60)[0]
        if command.startswith("corvane up"):
            command = command.replace(" --lockstep", "") if WALL_CLOCK else command
            self.show = Plant(self.start(command, self.printed.open("w")))
            plants.append(self.show)
            self.environment["CORVANE_PLANT"] = str(self.show.launcher.pid)
            eventually(lambda: expected.match(self.printed.read_text()))
        elif command == "^C":
            self.show.interrupt()
            assert expected.fullmatch(self.printed.read_text()), self.printed.read_text()
        elif command.startswith(LOOKS):
            eventually(lambda: expected.fullmatch(run()))
        else:
            assert expected.fullmatch(said := run()), f"$ {command}\n{said}"


@pytest.mark.rig
def test_the_guide_goes_as_it_says_from_an_empty_file_to_the_nights_report(tmp_path):
    reader = Reader(tmp_path)
    try:
        for language, block in BLOCK.findall((REPOSITORY / "docs" / "lab" / "guide.md").read_text()):
            if language == "toml":
                reader.write(block)
            for step in re.split(r"^\$ ", block, flags=re.M)[1:]:
                reader.enter(*step.split("\n", 1))
    finally:
        if reader.show:
            plants.remove(reader.show)
            reader.show.launcher.send_signal(signal.SIGKILL)
    assert (tmp_path / "rehearsal" / "report.html").exists() and (tmp_path / "friday" / "report.html").exists()
