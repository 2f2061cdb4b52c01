"""`make install` and the Debian package give a program that runs away from the source tree."""

import re
import subprocess
from pathlib import Path

from product import CORVANE, REPOSITORY

BUILD = Path(CORVANE).parent


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def make(*words):
    """Without rebuilding the program that the other tests are running."""
    run("make", "-C", REPOSITORY, "--old-file=corvane", f"BUILD={BUILD}", *words)


def assert_no_link_is_dead(documents):
    links = [(page, link) for page in documents.rglob("*.md") for link in re.findall(r"\]\(([^)#:]+)[#)]", page.read_text())]
    assert len(links) > 200
    assert [(page.name, link) for page, link in links if not (page.parent / link).exists()] == []


def assert_complete(prefix, out):
    program, data, documents = prefix / "bin" / "corvane", prefix / "share" / "corvane", prefix / "share" / "doc" / "corvane"
    assert f"are in {data}." in run(program, "--help")
    verdict = run(program, "rehearse", "shows/club.toml", "scenarios/quiet.toml", "--sim", "--out", out, cwd=data)
    assert "No promise broke." in verdict
    assert "ExecStart=corvane up" in (prefix / "lib" / "systemd" / "system" / "corvane.service").read_text()
    assert "gc_thresh3 = 32768" in (prefix / "lib" / "sysctl.d" / "60-corvane.conf").read_text()
    for unit in ("device.service", "grandmaster.service", "controller.service", ".service.d/10-common.conf"):
        assert (prefix / "lib" / "systemd" / "system" / f"corvane-{unit}").exists()
    assert_no_link_is_dead(documents)


def test_make_install_honours_prefix_and_destdir(tmp_path):
    make("install", "PREFIX=/opt/show", f"DESTDIR={tmp_path / 'root'}")
    assert [path.name for path in (tmp_path / "root").iterdir()] == ["opt"]
    assert_complete(tmp_path / "root" / "opt" / "show", tmp_path / "out")


def test_the_two_packages_have_it_all_and_depend_on_every_library_that_they_link(tmp_path):
    make("deb")
    usr = tmp_path / "root" / "usr"
    for name in ("corvane", "corvane-lab"):
        assert not (usr / "bin" / "corvane-lab").exists() and not (usr / "share" / "doc" / "corvane" / "journal").exists()
        package = max(BUILD.glob(f"{name}_*.deb"), key=lambda path: path.stat().st_mtime)
        run("dpkg-deb", "--extract", package, tmp_path / "root")
        assert_no_link_is_dead(usr / "share" / "doc" / "corvane")
        depends = run("dpkg-deb", "--field", package, "Depends")
        for library in re.findall(r"NEEDED +(\S+)", run("objdump", "-p", usr / "bin" / name)):
            owners = re.findall(r"^([^: ]+):", run("dpkg-query", "--search", "*/" + library), re.M)
            assert any(owner in depends for owner in owners), f"{library} is from {owners}"
    assert_complete(usr, tmp_path / "out")


def test_the_program_is_hardened():
    facts = run("readelf", "--wide", "--dynamic", "--program-headers", "--dyn-syms", CORVANE)
    assert [mark for mark in ("GNU_RELRO", "BIND_NOW", "__stack_chk_fail", "__memcpy_chk") if mark not in facts] == []
