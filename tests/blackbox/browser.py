"""The console in real Chromium, worked as a person would work it."""

import contextlib
import math
import os
import time

from live import PATIENCE_S, eventually
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

# Within this time and distance the console takes a second click for part of the first (console/src/double_press.ts).
DOUBLE_PRESS_S, SAME_PLACE_PX = 0.7, 24

CENTRE = """
  arguments[0].scrollIntoView({ block: "nearest" });
  const box = arguments[0].getBoundingClientRect();
  return [box.x + box.width / 2, box.y + box.height / 2];"""


class Page:
    def __init__(self, driver):
        self.driver = driver
        self.last_press = (-math.inf, (0, 0))

    def run(self, script, *arguments):
        return self.driver.execute_script(script, *arguments)

    def texts(self, selector):
        """Read in one go, because the page changes several times a second."""
        return self.run("return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)", selector)

    def until(self, probe, seconds=20):
        return eventually(probe, seconds, every=0.02, explain=lambda: self.run("return document.body.innerText"))

    def shows(self, selector, text="", seconds=20):
        self.until(lambda: any(text in each for each in self.texts(selector)), seconds)

    def find(self, selector):
        return self.until(lambda: self.driver.find_elements(By.CSS_SELECTOR, selector))[0]

    def button(self, label):
        """The first with that text or label, once it can be pressed."""
        path = f'//button[not(@disabled) and (normalize-space()="{label}" or @aria-label="{label}")]'
        return self.until(lambda: self.driver.find_elements(By.XPATH, path))[0]

    def press(self, label):
        """On purpose, and so never as the second half of a double click."""
        place, (when, where) = self.run(CENTRE, self.button(label)), self.last_press
        if math.dist(place, where) < 10 * SAME_PLACE_PX:  # the page may still shift
            time.sleep(max(0, when + DOUBLE_PRESS_S - time.monotonic()))
        self.button(label).click()
        self.last_press = (time.monotonic(), place)

    def click_at(self, x, y, **more):
        for kind in ("mousePressed", "mouseReleased"):
            event = {"type": kind, "x": x, "y": y, "button": "left", "clickCount": 1, **more}
            self.driver.execute_cdp_cmd("Input.dispatchMouseEvent", event)

    def press_twice(self, label, between):
        """The two clicks are stamped 300 ms apart, however long `between` takes on this host."""
        place, first = self.run(CENTRE, self.button(label)), time.time()
        self.click_at(*place, timestamp=first)
        between()
        self.click_at(*place, timestamp=first + 0.3)
        self.last_press = (time.monotonic() + 0.3, place)

    def type(self, selector, *keys):
        self.find(selector + ":enabled").send_keys(Keys.CONTROL, "a", Keys.NULL, Keys.DELETE, *keys)

    def open(self, url, token=None):
        self.driver.get("about:blank")
        self.driver.get(url)
        if token:
            self.run("sessionStorage.clear()")
            self.driver.refresh()
            self.type("[name=token]", token, Keys.ENTER)

    def resize(self, width, height):
        size = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)

    def go(self, place):
        self.run("location.hash = arguments[0]", place)
        self.find("main." + place.partition("/")[0] + " > *")

    def choose_crosspoint(self, stream, receiver):
        """By keyboard alone. Each search leaves a zone and then its one match."""
        self.go("patch")
        self.type("[aria-label='Find receivers']", receiver)
        self.type("[aria-label='Find streams']", stream)
        self.find(".matrix").send_keys(Keys.DOWN, Keys.DOWN, Keys.RIGHT)
        self.shows("#crosspoint h3", f"{stream} → {receiver}")


def set_cores_apart(for_browsers=4):
    """Browsers are other machines in real life. Keeps them, and this process, off the cores of the command returned."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= 2 * for_browsers:
        return ()
    os.sched_setaffinity(0, cores[-for_browsers:])
    return ("taskset", "-c", ",".join(map(str, cores[:-for_browsers])))


@contextlib.contextmanager
def chromium(width=1440, height=900):
    options = webdriver.ChromeOptions()
    # Its sandbox needs privileges that a container lacks, and it loads only our own page, from this machine.
    for flag in ("--headless=new", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--no-proxy-server"):
        options.add_argument(flag)
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    driver = webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)
    try:
        driver.set_script_timeout(3 * PATIENCE_S)
        page = Page(driver)
        page.resize(width, height)
        yield page
    finally:
        driver.quit()
