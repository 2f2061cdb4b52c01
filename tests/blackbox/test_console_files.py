"""Labels, a guest's stream, sheets and backups in the console, on a desk's screen and on a phone's."""

import pytest
from browser import Keys, chromium
from live import eventually
from patching import add, ask, labels, patchable, remove

pytestmark = pytest.mark.rig

MARKUP = "<img src=x onerror=window.harmed=1> Бóчка"
FITS = "const main = document.querySelector('main'); return main.scrollWidth <= main.clientWidth"


@pytest.mark.parametrize("size", [(1440, 900), (390, 844)], ids=["desk", "phone"])
def test_a_crew_labels_patches_from_a_sheet_and_goes_back_to_a_backup(tmp_path, size):
    with patchable(tmp_path) as (plant, api), chromium(*size) as page:
        page.driver.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
        page.open(api.address.geturl())
        page.find("main > *")
        page.go("devices/box")
        page.type("[aria-label='main channel 1']", MARKUP, Keys.ENTER)
        page.shows("#labels [role=status]", "Label main channel 1: acknowledged")
        page.type("#new-stream [name=name]", "dj", Keys.ENTER)
        page.shows("#labels [role=status]", "Add the stream dj: acknowledged")
        page.find("[aria-label='dj channel 2']")
        assert page.run(FITS)
        page.go("devices/array")
        page.shows("td small", MARKUP)

        page.go("patch")
        page.type("[aria-label='Find receivers']", "wedge-1")
        page.type("[aria-label='Find streams']", "бoЧКА")
        page.find(".matrix").send_keys(Keys.DOWN, Keys.DOWN, Keys.RIGHT)
        page.shows("#crosspoint h3", "main → wedge-1")
        page.choose_crosspoint("main", "array")
        page.press("Unpatch output 1–2")
        page.shows("#news", "Unpatch array 1–2: acknowledged")
        page.find(".undo button:enabled").send_keys(Keys.ENTER)
        eventually(lambda: api.routes() == {("array", 1, "main")})

        page.go("show")
        sheet, backup = tmp_path / "Rehearsal room.csv", tmp_path / "Rehearsal room.backup"
        for button, file in (("Download a backup", backup), ("Download a sheet", sheet)):
            page.press(button)
            eventually(lambda: file.exists() and file.stat().st_size > 0 and not list(tmp_path.glob("*.crdownload")))
        assert sheet.read_bytes() == api.send("GET", "/sheet").body

        text = sheet.read_text("utf-8-sig")
        sheet.write_text(text + "wedge-2,1,dj,3\n", "utf-16")
        page.find("#sheet [type=file]").send_keys(str(sheet))
        page.shows("#sheet", "row 4: ")
        sheet.write_text(text + f"wedge-2,1,dj,2,{MARKUP}\n", "utf-16")
        page.find("#sheet [type=file]").send_keys(str(sheet))
        page.shows("#sheet td", MARKUP)
        assert page.run(FITS) and not api.routes("wedge-2")
        page.press("Import now")
        page.shows("#sheet", "csv: acknowledged")
        assert api.routes("wedge-2") == {("wedge-2", 1, "dj")}

        api.acknowledged(remove("array"))
        page.find("#backup [type=file]").send_keys(str(backup))
        page.shows("#backup h3", "makes 4 changes")
        assert page.run(FITS)
        page.press("Restore now")
        page.shows("#backup", "backup: acknowledged")
        assert api.routes() == {("array", 1, "main")} and labels(api) == {"main:1": MARKUP}
        assert not page.run("return window.harmed")


@pytest.mark.parametrize("kind, button", [("backup", "Restore now"), ("sheet", "Import now")])
def test_a_preview_that_has_gone_stale_undoes_nobodys_work(tmp_path, kind, button):
    with patchable(tmp_path) as (plant, api), chromium(1440, 900) as page:
        file = tmp_path / "saved"
        file.write_bytes(api.send("GET", "/backup" if kind == "backup" else "/sheet?all=true").body)
        ask(plant, "label", "array:1", "Left")
        page.open(api.address.geturl())
        page.find("main > *")
        page.go("show")
        page.find(f"#{kind} [type=file]").send_keys(str(file))
        page.shows(f"#{kind} h3", "makes 1 change")
        api.acknowledged(add("vocal", "wedge-1"))
        page.press(button)
        page.shows(f"#{kind}", "changed since the preview")
        assert api.routes("wedge-1") and labels(api)

        page.find(f"#{kind} [type=file]").send_keys(str(file))
        page.shows(f"#{kind} h3", "makes 2 changes")
        page.press(button)
        page.shows(f"#{kind}", "saved: acknowledged")
        assert not api.routes("wedge-1") and not labels(api)
