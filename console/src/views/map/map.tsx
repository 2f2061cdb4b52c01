// The live map: red's tree on the left, blue's on the right, and the hosts between. Touch anything to ask `what-if`.
import { useMemo, useState } from "preact/hooks";
import { usePoll } from "../../api";
import { faultOfHost, faultOfSwitch, faultOnCable, isBeyondBreak, tonesOfHosts } from "../../faults";
import { Live } from "../../live";
import { mutesAt } from "../../mutes";
import { Icon, Muted, Net, State } from "../../parts/marks";
import { Tone } from "../../tones";
import { Network, networks, Node } from "../../types";
import { counted, matches } from "../../words";
import { Alternatives, Answer, Choice, Forecast, powerOff, powerOffZone, tonesForeseen, unplug } from "./forecast";
import { layoutOf, Place, Row } from "./layout";

/** A larger plant's hosts are tiles, and only those that are sought, chosen or at fault have names. */
const mostNamed = 80;
const mostNamedInRow = 8;

interface Context {
  live: Live;
  search: string;
  toneOf: (host: string) => Tone;
  foreseen: Map<string, Tone>;
  stopped: Set<string>;
  chosen: Choice[];
  choose: (choice: Choice) => void;
}

const asking = ({ chosen, choose }: Context, choice: Choice) => ({
  title: `${choice.label}?`,
  "aria-label": `${choice.label}?`,
  "aria-pressed": chosen.some(({ event }) => event === choice.event),
  onClick: () => choose(choice),
});

function Switch({ context, place: { name, column, parent }, network }: { context: Context; place: Place; network: Network }) {
  const { live } = context;
  const onCable = faultOnCable(live, name, network);
  const down = onCable ? undefined : faultOfSwitch(live, name, network);
  const dark = isBeyondBreak(live, name, network) ? "dark" : "";
  return (
    <>
      {parent && (
        <button
          class={`cable ${onCable?.[0] ?? dark}`}
          style={{ "--at": `${parent.column}`, "--span": `${column - parent.column}` }}
          {...asking(context, unplug(live.plant, name, network))}
        >
          {onCable && <Icon tone={onCable[0]} />}
        </button>
      )}
      <button
        class={`switch ${down ? `filled ${down[0]}` : dark} ${context.stopped.has(name) ? "stopped" : ""}`}
        style={{ "--at": `${column}` }}
        {...asking(context, powerOff(name))}
      >
        {down ? <Icon tone={down[0]} /> : <Net network={network} />}
      </button>
    </>
  );
}

function Tree({ context, places, row, network }: { context: Context; places: Place[]; row: number; network: Network }) {
  const passing = places.filter(({ top, bottom }) => top <= row && row <= bottom);
  const own = passing.find((place) => place.row === row);
  return (
    <div class={`branches ${network}`}>
      {passing.map(({ column, top, bottom }) => (
        <i style={{ "--at": `${column}`, top: row === top ? "50%" : "0", bottom: row === bottom ? "50%" : "0" }} />
      ))}
      {own && <Switch context={context} place={own} network={network} />}
    </div>
  );
}

function Host({ context, name, named }: { context: Context; name: string; named: boolean }) {
  const foreseen = context.foreseen.get(name);
  const tone = foreseen ?? context.toneOf(name);
  const fault = named && tone !== "good" && faultOfHost(context.live, name);
  const isAsked = context.stopped.has(name) || context.chosen.some(({ node }) => node === name);
  return (
    <button
      class={`${named ? "chip" : "tile"} ${tone} ${foreseen ? "filled" : ""} ${isAsked ? "stopped" : ""}`}
      tabIndex={named ? 0 : -1}
      {...asking(context, powerOff(name))}
    >
      {tone !== "good" && <Icon tone={tone} />}
      {named && name}
      {fault && `: ${fault[1]}`}
      {named && <Muted words={mutesAt(context.live, [name])} />}
    </button>
  );
}

/** An alarm may name a node, or one of its cables. */
const isCalled = ({ plant }: Live, search: string, node: string) =>
  [node, ...networks.map((network) => plant.uplink(node, network)?.name ?? "")].some((name) => matches(search, name));

function Rack({ context, row }: { context: Context; row: Row }) {
  const { live, search, chosen, toneOf } = context;
  const isSmall = live.plant.topology.nodes.length <= mostNamed;
  const atFault = row.hosts.filter(({ name }) => toneOf(name) !== "good" && faultOfHost(live, name));
  const isNotable = (host: Node) =>
    search ? isCalled(live, search, host.name) : chosen.some(({ node }) => node === host.name) || (atFault.length <= 3 && atFault.includes(host));
  const named = isSmall ? row.hosts : row.hosts.filter(isNotable);
  const unnamed = isSmall ? 0 : named.length - mostNamedInRow;
  const hosts = (some: Node[], named: boolean) =>
    some.map(({ name }) => <Host key={name} context={context} name={name} named={named} />);
  return (
    <div class="rack">
      <b>{row.name}</b>
      {!isSmall && <div class="tiles">{hosts(row.hosts, false)}</div>}
      <div class="chips">
        {networks.map((network) => {
          const fault = row[network] && faultOfSwitch(live, row[network]!, network);
          return fault && <State tone={fault[0]}>{`${network} ${fault[1]}`}</State>;
        })}
        {hosts(isSmall ? named : named.slice(0, mostNamedInRow), true)}
        {unnamed > 0 && <span class="dim">and {unnamed} more</span>}
        {!isSmall && <Muted words={mutesAt(live, row.hosts.map(({ name }) => name), (outputs) => counted(outputs, "output"))} />}
      </div>
    </div>
  );
}

function Trees({ context }: { context: Context }) {
  const { live, search } = context;
  const { rows, places, columns } = useMemo(() => layoutOf(live.plant), [live.plant]);
  const isSought = (row: Row) => [row.name, row.red, row.blue, ...row.hosts.map(({ name }) => name)].some((name) => name && isCalled(live, search, name));
  return (
    <section id="trees" class="card" style={{ "--columns": `${columns}` }}>
      {rows.map(
        (row, index) =>
          isSought(row) && (
            <div key={row.name}>
              <Tree context={context} places={places.red} row={index} network="red" />
              <Rack context={context} row={row} />
              <Tree context={context} places={places.blue} row={index} network="blue" />
            </div>
          ),
      )}
    </section>
  );
}

export function SiteMap({ live }: { live: Live }) {
  const [chosen, setChosen] = useState<Choice[]>([]);
  const [several, setSeveral] = useState(false);
  const [search, setSearch] = useState("");
  const event = chosen.map((choice) => choice.event).join(" ");
  const polled = usePoll<Forecast>(event ? `/what-if?event=${encodeURIComponent(event)}` : null, 1000);
  const forecast = polled.error ? undefined : polled.value;
  const without = (choice: Choice) => chosen.filter((other) => other.event !== choice.event);
  const choose = (choice: Choice) =>
    setChosen(without(choice).length < chosen.length ? without(choice) : several ? [...chosen, choice] : [choice]);
  const [foreseen, stopped] = [tonesForeseen(forecast), new Set(forecast?.nodes)];
  const context = { live, search, toneOf: tonesOfHosts(live), foreseen, stopped, chosen, choose };
  const zones = new Set(live.plant.topology.nodes.flatMap(({ zone }) => zone || []));
  const last = chosen[chosen.length - 1];
  return (
    <>
      <div class="stack">
        <div class="bar">
          <input
            type="search"
            placeholder="Switch, cable or device"
            aria-label="Find a switch or a device"
            value={search}
            onInput={(typed) => setSearch(typed.currentTarget.value)}
          />
          {[...zones].map((zone) => (
            <button class="chip" {...asking(context, powerOffZone(zone))}>
              {zone}
            </button>
          ))}
        </div>
        <Trees context={context} />
      </div>
      <aside class="card stack">
        <h2>
          {last ? chosen.map(({ label }) => label).join(" + ") : "May I unplug this"}?
          {last && <button onClick={() => (setChosen([]), setSeveral(false))}>Clear</button>}
        </h2>
        {!last && <p class="dim">Touch a cable, a box or a zone. Nothing is changed: what would suffer is filled in.</p>}
        {last && (
          <div class="bar">
            <Alternatives plant={live.plant} to={last} onChoose={(other) => setChosen([...without(last), other])} />
            <button aria-pressed={several} onClick={() => setSeveral(!several)}>
              And also…
            </button>
          </div>
        )}
        {last && <Answer polled={polled} />}
      </aside>
    </>
  );
}
