// Who follows whom, how sure each clock is, and who has led.
import { useState } from "preact/hooks";
import { usePoll } from "../api";
import { Live } from "../live";
import { ClockState } from "../parts/host_states";
import { Icon, Net, State } from "../parts/marks";
import { BoundPlot } from "../parts/plot";
import { groupBy } from "../plant";
import { toneOfClock, worst } from "../tones";
import { Clock, History } from "../types";
import { bound, counted, pageOf, timeOfDay } from "../words";

const mostNamed = 4;
const mostAdrift = 12;

type Followers = Map<string | null, string[]>;

/** A node that nobody hears can still have followers, and reports of different ages can even make a loop. */
function hierarchy({ plant, telemetry: { clocks } }: Live): Followers {
  const sourceOf = (name: string) => {
    let above = clocks[name]?.source;
    for (let steps = 0; above && above !== name && steps < 64; ++steps) above = clocks[above]?.source;
    const source = clocks[name]?.source ?? null;
    return above === name || !plant.nodes.has(source ?? "") ? null : source;
  };
  const keepers = plant.topology.nodes.filter(
    ({ role, foreign }) => role !== "controller" && role !== "wall-socket" && !foreign,
  );
  return groupBy(
    keepers.map(({ name }) => name),
    sourceOf,
  );
}

function Chips({ live, names }: { live: Live; names: string[] }) {
  const { clocks } = live.telemetry;
  return (
    <div class="chips">
      {names.map((name) => (
        <a class={`chip ${toneOfClock(clocks[name])}`} href={pageOf(name)}>
          <Icon tone={toneOfClock(clocks[name])} />
          {name} <span class="dim">{clocks[name] ? bound(clocks[name]!.bound_ns) : "not heard"}</span>
        </a>
      ))}
    </div>
  );
}

function Leaves({ live, names }: { live: Live; names: string[] }) {
  const { clocks } = live.telemetry;
  const [open, setOpen] = useState(false);
  const ailing = names.filter((name) => clocks[name]?.state !== "locked");
  const widest = Math.max(...names.map((name) => clocks[name]?.bound_ns ?? 0));
  return (
    <details onToggle={(event) => setOpen(event.currentTarget.open)}>
      <summary>
        <span>{counted(names.length, "device")}</span>
        <State tone={worst(names.map((name) => toneOfClock(clocks[name])))}>
          {ailing.length > 0
            ? `${ailing.length} ${ailing.some((name) => clocks[name]) ? "not locked" : "not heard"}`
            : `locked ${bound(widest)}`}
        </State>
      </summary>
      {open && <Chips live={live} names={names} />}
    </details>
  );
}

function Branches({ live, followers, of }: { live: Live; followers: Followers; of: string | null }) {
  const names = followers.get(of) ?? [];
  const devicesOnly = names.filter((name) => live.plant.devices.has(name) && !followers.has(name));
  // A few that need a look are named, and not folded away among the healthy.
  const ailing = devicesOnly.filter((name) => live.telemetry.clocks[name]?.state !== "locked");
  const isLeaf = (name: string) => devicesOnly.includes(name) && (ailing.length > mostNamed || !ailing.includes(name));
  const leaves = names.filter(isLeaf);
  const branches = names
    .filter((name) => !isLeaf(name))
    .sort((a, b) => +(b === live.grandmaster) - +(a === live.grandmaster));
  const devices = leaves.length > 0 && (
    <li key="">
      <Leaves live={live} names={leaves} />
    </li>
  );
  return (
    <ul>
      {of !== null && devices}
      {branches.map((name) => (
        <li key={name}>
          <div>
            <b>
              {live.plant.nodes.get(name)?.role === "switch" && <Net network={live.plant.networkOf(name)} />}
              {name}
              {of === null && name === live.grandmaster && <span class="dim"> leads</span>}
            </b>
            <ClockState live={live} of={name} />
          </div>
          {followers.has(name) && <Branches live={live} followers={followers} of={name} />}
        </li>
      ))}
      {of === null && devices}
    </ul>
  );
}

function Grandmasters({ live }: { live: Live }) {
  const partOf = (name: string, clock?: Clock) =>
    name === live.grandmaster ? "Leads" : !clock ? "" : clock.grandmaster === name ? "Leads an island" : "Backup";
  return (
    <table class="list">
      {!live.grandmaster && (
        <tr class="leads">
          <td colSpan={4}>None is known to lead</td>
        </tr>
      )}
      {live.grandmaster && !live.plant.nodes.has(live.grandmaster) && (
        <tr class="leads">
          <td>{live.grandmaster}</td>
          <td>Leads</td>
          <td class="dim" colSpan={2}>
            another maker's clock
          </td>
        </tr>
      )}
      {live.plant.topology.nodes
        .filter(({ role }) => role === "grandmaster")
        .map(({ name, zone }) => (
          <tr class={name === live.grandmaster ? "leads" : ""}>
            <td>{name}</td>
            <td>{partOf(name, live.telemetry.clocks[name])}</td>
            <td class="dim">{zone}</td>
            <td>
              <ClockState live={live} of={name} />
            </td>
          </tr>
        ))}
    </table>
  );
}

export function Clocks({ live }: { live: Live }) {
  const history = usePoll<History>("/history", 2000).value;
  const { clocks, elections } = live.telemetry;
  const adrift = live.plant.show.devices.map(({ name }) => name).filter((name) => clocks[name]?.state !== "locked");
  const census = groupBy(live.plant.show.devices, ({ name }) => clocks[name]?.state ?? "not heard");
  return (
    <>
      <section class="card tree">
        <h2>Who follows whom</h2>
        <Branches live={live} followers={hierarchy(live)} of={null} />
      </section>
      <div class="stack">
        <section class="card">
          <h2>Grandmasters</h2>
          <Grandmasters live={live} />
        </section>
        <section class="card">
          <h2>
            Devices
            {[...census].map(([state, all]) => (
              <State tone={toneOfClock(clocks[all[0].name])}>
                {all.length} {state}
              </State>
            ))}
          </h2>
          <Chips live={live} names={adrift.slice(0, mostAdrift)} />
          {adrift.length > mostAdrift && <p class="dim">and {adrift.length - mostAdrift} more that are not locked</p>}
          <BoundPlot title="The widest error bound" history={history} />
        </section>
        <section class="card" id="elections">
          <h2>Elections, since this controller started</h2>
          <table class="list">
            {elections.map(({ time, from, to }) => (
              <tr>
                <td>{timeOfDay(time)}</td>
                <td class="wraps">{from ? `${to} took over from ${from}` : `${to} was found leading`}</td>
              </tr>
            ))}
          </table>
        </section>
      </div>
    </>
  );
}
