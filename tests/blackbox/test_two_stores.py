"""A laptop runs the show's one controller too, on a store of its own, and stands by."""

from guests import API, Plant
from namespaces import LEGS
from pace import at_paces
from product import CORVANE
from sound import write_noise


@at_paces("deadlines")
def test_a_rack_that_hears_the_standby_first_obeys_the_leader_and_then_its_successor(hall):
    def keep_rack_from_leader(state):
        ports = (f"{name}-{leg}" for name in ("control", "amp") for leg in LEGS)
        hall.ip(*(f"link set dev {port} type bridge_slave isolated {state}" for port in ports))

    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    plant.patch("music", "amp:1", outcome="acknowledged")
    options = "--show", plant.show, "--red", "red", "--blue", "blue", "--store", hall.folder / "laptop.db", "--api", API
    laptop = plant.guest.start(CORVANE, "controller", "control", *options)
    laptop.await_that(lambda: "A second controller is running" in plant.ask("alarm", "list").stdout)

    def standby_sends_the_crew_away():
        done = plant.guest.run(CORVANE, "alarm", "list", "--controller", API, "--wait", 0)
        return done.returncode != 0 and "another controller leads" in done.stderr

    laptop.await_that(standby_sends_the_crew_away)
    # No rack answers it while its namesake leads, so it must not say that it sends the mute.
    assert "another controller leads" in plant.guest.run(CORVANE, "output", "mute", "amp:1", "--controller", API, "--wait", 0).stderr

    plant.amp.interrupt()
    keep_rack_from_leader("on")
    plant.start_amp()
    hall.pace.sleep(1)
    keep_rack_from_leader("off")
    plant.patch("music", "amp:3", outcome="acknowledged")

    plant.controller.interrupt()
    plant.machines["control"] = plant.guest
    laptop.await_that(lambda: "waits for the command" in plant.ask("alarm", "list", "--wait", 0).stdout)
    assert "corvane lead" in plant.ask("status").stderr
    assert "is not saved" in plant.ask("output", "mute", "amp:1", "--wait", 0).stderr
    laptop.await_that(lambda: "control leads" in plant.ask("lead").stdout)
    laptop.await_that(lambda: plant.ask("route", "list").stdout.count("music") == 2)
    plant.patch("music", "amp:5", outcome="acknowledged")
