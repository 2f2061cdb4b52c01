// A searchable list of the devices, the ailing ones first, beside the page of the chosen one.
import { useState } from "preact/hooks";
import { Live } from "../live";
import { Icon } from "../parts/marks";
import { tonesOfHosts, worstFirst } from "../tones";
import { matches, pageOf } from "../words";
import { DevicePage } from "./device";

export function Devices({ live, subject }: { live: Live; subject?: string }) {
  const [search, setSearch] = useState("");
  const toneOf = tonesOfHosts(live);
  const listed = live.plant.show.devices
    .filter(({ name, zone, kind }) => matches(search, name, zone, kind))
    .sort((one, other) => worstFirst(toneOf(one.name), toneOf(other.name)));
  const chosen = live.plant.devices.get(subject ?? "");
  return (
    <>
      <aside class="card">
        <input
          type="search"
          placeholder="Name, zone or kind"
          aria-label="Find a device"
          value={search}
          onInput={(event) => setSearch(event.currentTarget.value)}
          onKeyDown={(event) => event.key === "Enter" && listed[0] && (location.hash = pageOf(listed[0].name))}
        />
        <nav>
          {listed.map(({ name }) => (
            <a key={name} href={pageOf(name)} aria-current={name === subject ? "page" : undefined}>
              <Icon tone={toneOf(name)} />
              {name}
            </a>
          ))}
        </nav>
      </aside>
      {chosen ? (
        <DevicePage key={chosen.name} live={live} device={chosen} />
      ) : (
        <p class="card empty">Choose a device.</p>
      )}
    </>
  );
}
