"""How soon the console shows a fault. The rig is on the fake clock, and so are the page's timers and requests."""

import json
import select

from browser import chromium
from live import ON_THE_WALL_CLOCK, eventually, running
from pace import at_paces
from patching import Api
from product import as_file
from test_console import SHOW

STEP_MS = 20

TAKE_OVER = """
const timers = new Map(), answers = [], settle = window.setTimeout.bind(window), clear = window.clearTimeout.bind(window);
let now = performance.now(), last = 1e9;
window.asked = [];
performance.now = () => now;
window.setTimeout = (work, ms = 0) => (timers.set(++last, { due: now + ms, work }), last);
window.clearTimeout = (id) => timers.delete(id) || clear(id);
window.fetch = (url) => new Promise((answer) => asked.push([answers.push(answer) - 1, new URL(url).pathname + new URL(url).search]));
window.step = async (ms, replies) => {
  now += ms;
  for (const [id, status, text] of replies) answers[id]({ ok: status < 300, status, text: async () => text });
  for (let round = 0; round < 3; ++round) {
    for (const [id, { due, work }] of [...timers]) if (due <= now && timers.delete(id)) work();
    await new Promise(settle);
  }
  return asked.splice(0);
};
"""


class SteppedPage:
    """No time passes for the page or for the plant but in step(). A request or an answer waits for the next step."""

    def __init__(self, page, api, pace):
        self.page, self.api, self.pace, self.waiting = page, api, pace, {}
        page.run(TAKE_OVER)
        # A poll that was under way ends on one of our timers, so the next comes only if the page's time passes.
        page.until(lambda: any(path.endswith("/health") for path in self.step_page([])))

    def send(self, *request):
        connection = self.api.connect()
        connection.request(*request)
        return connection

    def step(self):
        self.pace.sleep(STEP_MS / 1000)
        replies = []
        for number, connection in list(self.waiting.items()):
            if select.select([connection.sock], [], [], 0)[0]:
                response = connection.getresponse()
                replies.append((number, response.status, response.read().decode()))
                self.waiting.pop(number).close()
        self.step_page(replies)

    def step_page(self, replies):
        """Sends on what the page asks for, and returns those paths."""
        asked = self.page.driver.execute_async_script("step(arguments[0], arguments[1]).then(arguments[2])", STEP_MS, replies)
        self.waiting |= {number: self.send("GET", path) for number, path in asked}
        return [path for _, path in asked]

    def shows(self, selector, text, before):
        while not any(text in each for each in self.page.texts(selector)):
            self.step()
            assert self.pace.time() < before, self.page.run("return document.body.innerText")


@at_paces("deadlines")
def test_a_cut_blue_uplink_is_one_alarm_that_names_it_within_two_seconds(tmp_path, pace):
    show = as_file(SHOW, tmp_path / "show.toml")
    with running("up", show, "--disks", tmp_path / "disks", under=pace.prefix, rig=ON_THE_WALL_CLOCK) as plant, chromium() as page:
        url = plant.status()["controllers"][0]["api"]
        eventually(Api(url).is_settled)
        page.open(url)
        page.go("alarms")
        page.shows("#verdict", "Protected")
        stepped = SteppedPage(page, Api(url), pace)
        with pace.held():
            for _ in range(1000 // STEP_MS):
                stepped.step()
            stepped.shows("#verdict", "Protected", before=pace.time() + 20)
            assert not page.texts(".alarm")

            began = pace.time()
            cut = json.dumps({"event": ["cut", "link=field-blue.up", "for=5s"]})
            fault = stepped.send("POST", "/api/v1/faults", cut, {"content-type": "application/json"})
            stepped.shows(".alarm h3", "Cable field-blue.up is cut", before=began + 2)
            print(f"named after {pace.time() - began:.2f} s")
            assert fault.getresponse().status == 200
            stepped.shows(".alarm", "Only red now carries 4 routes", before=began + 5)
            while pace.time() < began + 5:
                assert (len(page.texts(".alarm")), page.texts("#verdict")) == (1, ["Unprotected"])
                stepped.step()
