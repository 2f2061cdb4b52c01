// Every device on a line of its own, the ailing ones first; or a list of them beside the page of the chosen one.
import { useEffect, useState } from "preact/hooks";
import { tonesOfHosts } from "../faults";
import { Live } from "../live";
import { mutesAt } from "../mutes";
import { CableState, ClockState } from "../parts/host_states";
import { Icon, Muted, Net, State } from "../parts/marks";
import { groupBy } from "../plant";
import { Tone, toneOfStanding, worstFirst } from "../tones";
import { Device, networks, Route } from "../types";
import { counted, matches, pageOf, spaced } from "../words";
import { Boxes } from "./boxes";
import { DevicePage } from "./device";
import { Inventory } from "./inventory";

const mostRows = 100;

interface Listing {
  live: Live;
  listed: Device[];
  toneOf: (host: string) => Tone;
}

function Receives({ routes = [] }: { routes?: Route[] }) {
  if (routes.length === 0) return <span class="dim">–</span>;
  const [{ standing }] = [...routes].sort((a, b) => worstFirst(toneOfStanding[a.standing], toneOfStanding[b.standing]));
  const count = routes.filter((route) => route.standing === standing).length;
  const words = standing === "acknowledged" ? counted(count, "route") : `${count} of ${routes.length} ${standing}`;
  return <State tone={toneOfStanding[standing]}>{words}</State>;
}

function Table({ live, listed, toneOf }: Listing) {
  const routes = groupBy(live.routes, (route) => route.receiver);
  return (
    <table class="list wide" id="devices">
      <tr>
        <th>Device</th>
        <th class="spare">Kind and zone</th>
        <th>Receives</th>
        <th>Clock</th>
        {networks.map((network) => (
          <th>
            <Net network={network} />
            {network} cable
          </th>
        ))}
      </tr>
      {listed.slice(0, mostRows).map(({ name, kind, zone }) => (
        <tr key={name}>
          <td>
            <a href={pageOf(name)}>
              <Icon tone={toneOf(name)} />
              {name}
              <Muted words={mutesAt(live, [name])} />
            </a>
          </td>
          <td class="spare dim">{zone ? `${spaced(kind)}, ${zone}` : spaced(kind)}</td>
          <td>
            <Receives routes={routes.get(name)} />
          </td>
          <td class="wraps">
            <ClockState live={live} of={name} />
          </td>
          {networks.map((network) => (
            <td class="wraps dim" data-heading={`${network}:`}>
              <CableState live={live} of={name} network={network} />
            </td>
          ))}
        </tr>
      ))}
      {listed.length > mostRows && (
        <tr>
          <td colSpan={6} class="dim">
            Search to find the other {listed.length - mostRows}. None of them is worse than these.
          </td>
        </tr>
      )}
    </table>
  );
}

function List({ live, listed, toneOf, chosen }: Listing & { chosen: string }) {
  useEffect(() => document.querySelector("aside [aria-current]")?.scrollIntoView({ block: "nearest" }), [chosen]);
  return (
    <nav>
      {listed.map(({ name }) => (
        <a key={name} href={pageOf(name)} aria-current={name === chosen ? "page" : undefined}>
          <Icon tone={toneOf(name)} />
          {name}
          <Muted words={mutesAt(live, [name])} />
        </a>
      ))}
    </nav>
  );
}

export function Devices({ live, subject }: { live: Live; subject?: string }) {
  const [search, setSearch] = useState("");
  const toneOf = tonesOfHosts(live);
  const sent = groupBy(live.plant.show.streams, (stream) => stream.sender);
  const labelsOf = (device: Device) => [device, ...(sent.get(device.name) ?? [])].flatMap((it) => it.labels ?? []);
  const listed = live.plant.show.devices
    .filter((device) => !search || matches(search, device.name, device.zone, device.kind, ...labelsOf(device)))
    .sort((one, other) => worstFirst(toneOf(one.name), toneOf(other.name)));
  const chosen = live.plant.devices.get(subject ?? "");
  const finder = (
    <input
      type="search"
      placeholder="Name, zone, kind or label"
      aria-label="Find a device"
      value={search}
      onInput={(event) => setSearch(event.currentTarget.value)}
      onKeyDown={(event) => event.key === "Enter" && listed[0] && (location.hash = pageOf(listed[0].name))}
    />
  );
  return chosen ? (
    <>
      <aside class="card">
        {finder}
        <List live={live} listed={listed} toneOf={toneOf} chosen={chosen.name} />
      </aside>
      <DevicePage key={chosen.name} live={live} device={chosen} />
    </>
  ) : (
    <section class="card stack whole">
      <Boxes live={live} />
      {finder}
      <Table live={live} listed={listed} toneOf={toneOf} />
      <Inventory />
    </section>
  );
}
