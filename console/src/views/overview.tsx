// The site, zone by zone: both networks' switches and loads, every device, and faults where they are.
import { usePoll } from "../api";
import { faultOfHost, faultOfSwitch, isBeyondBreak, tonesOfHosts } from "../faults";
import { Live } from "../live";
import { mutesAt } from "../mutes";
import { AlarmRow } from "../parts/alarm_card";
import { Icon, Muted, Net, State } from "../parts/marks";
import { RoutePlots } from "../parts/route_plots";
import { Zone } from "../plant";
import { Tone, worst } from "../tones";
import { History, Network, networks, Node } from "../types";
import { bitRate, counted, lasted, pageOf, timeOfDay } from "../words";

const mostAlarms = 4;
const mostZonesInSight = 4;
/** A larger zone's hosts are tiles, too small for names. */
const mostNamed = 18;
const mostNamedAmongTiles = 6;

function Uplink({ live, name, network }: { live: Live; name?: string; network: Network }) {
  if (!name) return <td />;
  const fault = faultOfSwitch(live, name, network);
  if (fault)
    return (
      <td>
        <div class={`gauge filled ${fault[0]}`}>
          <Icon tone={fault[0]} />
          {fault[1]}
        </div>
      </td>
    );
  const link = live.plant.uplink(name, network);
  const loads = link ? live.telemetry.loads[link.index] ?? [] : [];
  if (link ? loads.every((load) => load === null) : !live.telemetry.clocks[name]) {
    return (
      <td>
        <div class="gauge dark">
          <Icon tone="unknown" />
          {isBeyondBreak(live, name, network) ? "cut off" : live.plant.nodes.get(name)?.foreign ? "no reports" : "not heard"}
        </div>
      </td>
    );
  }
  if (!link)
    return (
      <td>
        <div class="gauge dim">running</div>
      </td>
    );
  const load = Math.max(...loads.map((each) => each ?? 0));
  const percent = (100 * load) / link.bits_per_second;
  return (
    <td title={`${link.name}: ${link.length_m} m, ${bitRate(link.bits_per_second)}`}>
      <div class="gauge">
        <i style={{ width: `${Math.min(100, percent)}%` }} />
        <span>{bitRate(load)}</span>
        <span class="dim">{percent < 1 ? "<1" : percent.toFixed(0)}%</span>
      </div>
    </td>
  );
}

const linkTo = ({ name, role }: Node) =>
  role === "device" ? pageOf(name) : role === "grandmaster" ? "#clocks" : undefined;

/** Filled where the fault is, and outlined where it is only felt. */
function Chip({ live, host, tone }: { live: Live; host: Node; tone: Tone }) {
  const fault = faultOfHost(live, host.name);
  return (
    <a class={`chip ${tone} ${fault ? "filled" : ""}`} href={linkTo(host)}>
      {tone !== "good" && <Icon tone={tone} />}
      {host.name}
      {fault && `: ${fault[1]}`}
      <Muted words={mutesAt(live, [host.name])} />
    </a>
  );
}

function Hosts({ live, hosts, toneOf }: { live: Live; hosts: Node[]; toneOf: (host: string) => Tone }) {
  const chips = (some: Node[]) => (
    <div class="chips">
      {some.map((host) => (
        <Chip key={host.name} live={live} host={host} tone={toneOf(host.name)} />
      ))}
    </div>
  );
  if (hosts.length <= mostNamed) return chips(hosts);
  // A tablet cannot point at a tile to learn its name.
  const ailing = hosts.filter(({ name }) => toneOf(name) !== "good");
  const named = ailing.length <= mostNamedAmongTiles ? ailing : ailing.filter(({ name }) => faultOfHost(live, name));
  return (
    <>
      {named.length > 0 && chips(named.slice(0, mostNamedAmongTiles))}
      {named.length > mostNamedAmongTiles && <small>and {named.length - mostNamedAmongTiles} more at fault</small>}
      <div class="tiles">
        {hosts.map((host) => {
          const tone = toneOf(host.name);
          return (
            <a key={host.name} class={`tile ${tone}`} href={linkTo(host)} title={host.name} tabIndex={-1}>
              {tone !== "good" && <Icon tone={tone} />}
            </a>
          );
        })}
      </div>
    </>
  );
}

function stateOf(live: Live, { racks, hosts }: Zone, toneOf: (host: string) => Tone): [Tone, string] {
  const faults = racks.flatMap((rack) => networks.map((network) => faultOfSwitch(live, rack[network] ?? "", network)));
  const tone = worst([...hosts.map(({ name }) => toneOf(name)), ...faults.map((fault) => fault?.[0] ?? "good")]);
  if (tone === "good") return [tone, hosts.length > 1 ? `all ${hosts.length} well` : "well"];
  const count = hosts.filter(({ name }) => toneOf(name) === tone).length;
  const word = tone === "warning" ? "with a warning" : tone === "unknown" ? "not heard" : tone;
  return [tone, count > 0 ? `${count} of ${hosts.length} ${word}` : tone];
}

/** The cards keep their places, which the crew learns. On a large site this says which of them to scroll to. */
function ZoneStrip({ live, toneOf }: { live: Live; toneOf: (host: string) => Tone }) {
  return (
    <div class="bar">
      {live.plant.zones.map((zone, index) => {
        const [tone] = stateOf(live, zone, toneOf);
        const show = () => document.querySelectorAll(".zone")[index].scrollIntoView({ block: "nearest" });
        return (
          <button class={`chip ${tone}`} onClick={show}>
            <Icon tone={tone} />
            {zone.name}
          </button>
        );
      })}
    </div>
  );
}

function ZoneCard({ live, zone, toneOf }: { live: Live; zone: Zone; toneOf: (host: string) => Tone }) {
  const [tone, words] = stateOf(live, zone, toneOf);
  const mutes = mutesAt(live, zone.hosts.map(({ name }) => name), (outputs) => counted(outputs, "output"));
  return (
    <section class={`zone card ${tone}`}>
      <h2>
        {zone.name}
        {(!mutes || tone !== "good") && <State tone={tone}>{words}</State>}
        <Muted words={mutes} />
      </h2>
      <table hidden={zone.racks.length === 0}>
        <tr>
          <th>Switches</th>
          {networks.map((network) => (
            <th>
              <Net network={network} />
              {network}
            </th>
          ))}
        </tr>
        {zone.racks.map((rack) => (
          <tr>
            <th scope="row">{rack.name}</th>
            {networks.map((network) => (
              <Uplink live={live} name={rack[network]} network={network} />
            ))}
          </tr>
        ))}
      </table>
      <Hosts live={live} hosts={zone.hosts} toneOf={toneOf} />
    </section>
  );
}

function Alarms({ live }: { live: Live }) {
  const alarms = live.alarms.filter((alarm) => !alarm.shelved);
  const shelved = live.alarms.length - alarms.length;
  const shown = alarms.length === mostAlarms + 1 ? alarms : alarms.slice(0, mostAlarms);
  const [last] = live.telemetry.cleared;
  if (live.alarms.length === 0 && !last) return null;
  return (
    <div class="rows">
      {shown.map((alarm) => (
        <AlarmRow key={alarm.key} alarm={alarm} />
      ))}
      {shown.length < alarms.length && <a href="#alarms">{counted(alarms.length - shown.length, "more alarm")}</a>}
      {shelved > 0 && <a href="#alarms">{counted(shelved, "shelved alarm")}</a>}
      {live.alarms.length === 0 && (
        <a id="last-alarm" class="dim" href="#alarms">
          The last alarm is over. It began at {timeOfDay(last.raised)} and lasted {lasted(last.lasted_s)}: “{last.title}
          ”
        </a>
      )}
    </div>
  );
}

export function Overview({ live }: { live: Live }) {
  const toneOf = tonesOfHosts(live);
  const history = usePoll<History>("/history", 2000).value;
  return (
    <>
      <Alarms live={live} />
      {live.notes.map((note) => (
        <p class="dim">{note}</p>
      ))}
      {live.plant.zones.length > mostZonesInSight && <ZoneStrip live={live} toneOf={toneOf} />}
      <div class="zones">
        {live.plant.zones.map((zone) => (
          <ZoneCard key={zone.name} live={live} zone={zone} toneOf={toneOf} />
        ))}
      </div>
      <section class="card">
        <h2>The worst route at each moment</h2>
        <RoutePlots plant={live.plant} history={history} />
      </section>
    </>
  );
}
