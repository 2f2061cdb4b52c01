// The site, zone by zone: both networks' switches and loads, every device, and faults where they are.
import { usePoll } from "../api";
import { Live } from "../live";
import { AlarmCard } from "../parts/alarm_card";
import { Icon, Net, State } from "../parts/marks";
import { RoutePlots } from "../parts/route_plots";
import { Zone } from "../plant";
import { Tone, tonesOfHosts, worst } from "../tones";
import { History, Network, networks, Node } from "../types";
import { bitRate, counted, pageOf } from "../words";

const mostAlarms = 3;
const mostZonesInSight = 4;
/** A larger zone's hosts are tiles, too small for names. */
const mostNamed = 18;

const faultWords: Record<string, string> = { "cable-cut": "uplink cut", loss: "lossy", skew: "running late" };

function faultAt({ plant, alarms }: Live, name: string, network: Network): [Tone, string] | undefined {
  const down = alarms.find((alarm) => alarm.cause === "switch-down" && alarm.nodes.includes(name));
  if (down) return [down.severity, "switch down"];
  const uplink = plant.uplink(name, network)?.name;
  const alarm = alarms.find((each) => faultWords[each.cause] && uplink && each.links.includes(uplink));
  return alarm && [alarm.severity, alarm.nodes.includes(name) ? "cut or down" : faultWords[alarm.cause]];
}

function Uplink({ live, name, network }: { live: Live; name?: string; network: Network }) {
  if (!name) return <td />;
  const fault = faultAt(live, name, network);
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
          not heard
        </div>
      </td>
    );
  }
  if (!link)
    return (
      <td>
        <div class="gauge dim">root</div>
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

function Hosts({ hosts, toneOf }: { hosts: Node[]; toneOf: (host: string) => Tone }) {
  const named = hosts.length <= mostNamed;
  return (
    <div class={named ? "chips" : "tiles"}>
      {hosts.map(({ name, role }) => {
        const tone = toneOf(name);
        const href = role === "device" ? pageOf(name) : role === "grandmaster" ? "#clocks" : undefined;
        const icon = tone !== "good" && <Icon tone={tone} />;
        return named ? (
          <a key={name} class={`chip ${tone}`} href={href}>
            {icon}
            {name}
          </a>
        ) : (
          <a key={name} class={`tile ${tone}`} href={href} title={name} aria-label={name} tabIndex={-1}>
            {icon}
          </a>
        );
      })}
    </div>
  );
}

function stateOf(live: Live, { racks, hosts }: Zone, toneOf: (host: string) => Tone): [Tone, string] {
  const faults = racks.flatMap((rack) => networks.map((network) => faultAt(live, rack[network] ?? "", network)));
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
  return (
    <section class={`zone card ${tone}`}>
      <h2>
        {zone.name}
        <State tone={tone}>{words}</State>
      </h2>
      <table>
        <tr>
          <th>Uplinks</th>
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
      <Hosts hosts={zone.hosts} toneOf={toneOf} />
    </section>
  );
}

export function Overview({ live }: { live: Live }) {
  const toneOf = tonesOfHosts(live);
  const history = usePoll<History>("/history", 2000).value;
  const more = live.alarms.length - mostAlarms;
  return (
    <>
      {live.alarms.slice(0, mostAlarms).map((alarm) => (
        <AlarmCard key={alarm.key} alarm={alarm} brief />
      ))}
      {more > 0 && <a href="#alarms">{counted(more, "more alarm")}</a>}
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
