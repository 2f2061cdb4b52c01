// One device: its cables and clock, each route leg by leg, its history and its gaps.
import { useMemo } from "preact/hooks";
import { usePoll } from "../api";
import { Live } from "../live";
import { muteOf } from "../mutes";
import { CableState, ClockState } from "../parts/host_states";
import { Muted, Net, State } from "../parts/marks";
import { BoundPlot } from "../parts/plot";
import { Latency } from "../parts/latency";
import { RoutePlots } from "../parts/route_plots";
import { toneOfStanding, worstFirst } from "../tones";
import { Counters, Device, DeviceDetail, History, Network, networks, Route } from "../types";
import { counted, gapCauses, lasted, number, pageOf, range, samplesIn, someOf, spaced, timeOfDay } from "../words";
import { Feeds } from "./feeds";
import { audioSentBy, Inputs } from "./inputs";
import { Labelled, Labels } from "./labels";
import { Metered, Signal } from "./route_signals";

function Cable({ live, device, network }: { live: Live; device: string; network: Network }) {
  const link = live.plant.uplink(device, network);
  if (!link) return null;
  return (
    <div>
      <dt>
        <Net network={network} />
        {network}, to {link.upper}
      </dt>
      <dd>
        <CableState live={live} of={device} network={network} />
      </dd>
    </div>
  );
}

const Count = ({ of, heading }: { of?: number; heading: string }) => (
  <td class={`figure ${of ? "strong" : "dim"}`} data-heading={heading}>
    {of === undefined ? "–" : number(of)}
  </td>
);

/** One packet that a busy host held up says little of the networks, so the mean comes first. */
const Skew = ({ mean_skew_ms, skew_ms }: Counters) => (
  <>
    {mean_skew_ms.toFixed(2)}
    <small>peak {Math.abs(skew_ms).toFixed(1)}</small>
  </>
);

function rowOf(live: Live, route: Route) {
  const stream = live.plant.streams.get(route.stream);
  const counters = live.telemetry.clocks[route.receiver] ? route.counters ?? undefined : undefined;
  const arrives = counters && route.standing !== "silent";
  const mute = muteOf(live, route);
  return (
    <tr class={mute === "muted" ? "is-muted" : undefined}>
      <td>
        {range(route.output, route.channels)}
        <Labelled labels={live.plant.devices.get(route.receiver)?.labels} first={route.output} count={route.channels} />
      </td>
      <td>
        <b>{route.stream}</b> <span class="dim">{range(route.first_channel, route.channels)}</span>
        {route.on_backup && <b> · playing its backup, {route.backup}</b>}
        <Labelled labels={stream?.labels} first={route.first_channel} count={route.channels} />
        <small>
          from {stream ? <a href={pageOf(stream.sender)}>{stream.sender}</a> : "other gear"}
          {route.delay_samples > 0 && `, delayed ${(route.delay_samples / samplesIn.ms).toFixed(2)} ms`}
        </small>
      </td>
      <td class="wraps">
        <State tone={toneOfStanding[route.standing]}>{route.standing}</State> <Muted words={mute} />
        <small>{route.reason}</small>
      </td>
      <td>
        <Signal route={route} kind={stream?.kind} />
      </td>
      {networks.map((network) => (
        <>
          <Count of={counters?.[network].lost} heading={`${network} lost`} />
          <Count of={counters?.[network].late} heading={`${network} late`} />
        </>
      ))}
      <td class="figure" data-heading="skew, ms">
        {arrives && counters.skew_ms !== 0 ? <Skew {...counters} /> : "–"}
      </td>
      <td class="figure" data-heading="margin, ms">{arrives ? counters.margin_ms.toFixed(1) : "–"}</td>
      <Count of={counters?.gaps} heading="gaps" />
    </tr>
  );
}

/** A desk has hundreds, and few change at once. */
const RouteRow = ({ live, route }: { live: Live; route: Route }) =>
  useMemo(() => rowOf(live, route), [live.plant, !live.telemetry.clocks[route.receiver], muteOf(live, route), JSON.stringify(route)]);

function Routes({ live, routes }: { live: Live; routes: Route[] }) {
  const ailingFirst = [...routes].sort((one, other) =>
    worstFirst(toneOfStanding[one.standing], toneOfStanding[other.standing]),
  );
  return (
    <table class="list wide" id="routes">
      <tr>
        <th>Output</th>
        <th>Stream</th>
        <th>Standing</th>
        <th>Signal</th>
        {networks.map((network) =>
          ["lost", "late"].map((what) => (
            <th class="figure">
              <Net network={network} />
              {what}
            </th>
          )),
        )}
        <th class="figure">Skew, ms</th>
        <th class="figure">Margin, ms</th>
        <th class="figure">Gaps</th>
      </tr>
      {ailingFirst.map((route) => (
        <RouteRow key={route.output} live={live} route={route} />
      ))}
    </table>
  );
}

/** The alarm that stood for this device at that time. One is found a few seconds after its cause begins. */
function alarmAt({ time, stream }: DeviceDetail["gaps"][0]["incident"], device: string, live: Live) {
  const at = Date.parse(time ?? "");
  const ends = [device, live.plant.streams.get(stream)?.sender];
  return [...live.alarms, ...live.telemetry.cleared].find(({ cause, nodes, severity, receivers, raised, lasted_s }) => {
    const since = (at - Date.parse(raised ?? "")) / 1000;
    // One alarm stands for all gaps, and it may name another sender by now.
    if (cause === "gaps" && !nodes.some((node) => ends.includes(node))) return false;
    return severity === "failing" && receivers.includes(device) && since > -4 && since <= lasted_s;
  });
}

/** A device that is off counts no gaps, so only the controller knows of these. */
const outagesOf = (device: string, { alarms, telemetry }: Live) =>
  [...alarms, ...telemetry.cleared].filter(({ cause, nodes }) => ["node-lost", "zone-down"].includes(cause) && nodes.includes(device));

function Gaps({ live, device, detail: { gaps, gaps_left_out } }: { live: Live; device: string; detail: DeviceDetail }) {
  const outages = outagesOf(device, live);
  if (gaps.length + outages.length === 0) return <p class="dim">None reported since this controller started.</p>;
  return (
    <table class="list wide" id="gaps">
      <tr>
        <th>Reported</th>
        <th>Output</th>
        <th>Stream</th>
        <th class="figure">Length, ms</th>
        <th>Why</th>
      </tr>
      {outages.map(({ raised, lasted_s, title }) => (
        <tr>
          <td>{timeOfDay(raised)}</td>
          <td data-heading="output">all</td>
          <td>all</td>
          <td class="figure" data-heading="length, ms">about {number(1000 * (lasted_s + 1))}</td>
          <td class="wraps">
            the device was not heard, and may have been off
            <small>
              during <a href="#alarms">{title}</a>
            </small>
          </td>
        </tr>
      ))}
      {gaps.map(({ incident, length_ms, channels }) => {
        const alarm = alarmAt(incident, device, live);
        return (
          <tr>
            <td>{timeOfDay(incident.time)}</td>
            <td data-heading="output">{channels ? range(incident.output, channels) : `from ${incident.output}`}</td>
            <td>{incident.stream}</td>
            <td class="figure" data-heading="length, ms">{number(+length_ms.toFixed(1))}</td>
            <td class="wraps">
              {gapCauses[incident.cause]}
              {alarm && (
                <small>
                  during <a href="#alarms">{alarm.title}</a>
                </small>
              )}
            </td>
          </tr>
        );
      })}
      {gaps_left_out > 0 && (
        <tr>
          <td colSpan={5} class="wraps dim">
            and {counted(gaps_left_out, "earlier gap")} of the streams that had most. The show log has them all.
          </td>
        </tr>
      )}
    </table>
  );
}

export function DevicePage({ live, device }: { live: Live; device: Device }) {
  const { name, kind, zone, outputs } = device;
  const path = `/devices/${encodeURIComponent(name)}`;
  const detail = usePoll<DeviceDetail>(path, 500).value;
  // The patch comes sooner than the counters do.
  const counters = new Map(detail?.device.routes.map((route) => [`${route.output} ${route.stream}`, route.counters]));
  const routes = live.routes
    .filter((route) => route.receiver === name)
    .map((route) => ({ ...route, counters: counters.get(`${route.output} ${route.stream}`) }));
  const history = usePoll<History>(`/history?node=${encodeURIComponent(name)}`, 2000).value;
  const clock = live.telemetry.clocks[name];
  const mute = muteOf(live, { receiver: name, output: 1, channels: outputs });
  const sends = live.plant.show.streams.filter((stream) => stream.sender === name).map((stream) => stream.name);
  const outage = outagesOf(name, live).find((alarm) => !live.alarms.includes(alarm));
  const alarms = live.alarms.filter((alarm) => alarm.receivers.includes(name) || alarm.nodes.includes(name));
  return (
    <div class="stack">
      <section class="card">
        <h2 class="title">
          <a class="button back" href="#devices" aria-label="All devices">
            ←
          </a>
          {name}
          <span class="dim">
            {spaced(kind)} in {zone}
          </span>
          {outputs > 0 && (
            <a class="button onward" href={`#patch/${encodeURIComponent(name)}`}>
              Patch
            </a>
          )}
          {outputs > 0 && (
            <a class="button" href={`#outputs/${encodeURIComponent(name)}`}>
              Outputs
            </a>
          )}
        </h2>
        <dl class="facts">
          {networks.map((network) => (
            <Cable live={live} device={name} network={network} />
          ))}
          <div>
            <dt>Clock{clock?.source && `, from ${clock.source}`}</dt>
            <dd>
              <ClockState live={live} of={name} />
            </dd>
          </div>
          {outputs > 0 && <Latency of={name} />}
          {mute && (
            <div id="mutes">
              <dt>Outputs</dt>
              <dd>
                <Muted words={mute === "muted" ? "all muted" : mute} />
              </dd>
            </div>
          )}
          {sends.length > 0 && (
            <div>
              <dt>Sends</dt>
              <dd>{someOf(sends, 5)}</dd>
            </div>
          )}
        </dl>
        {alarms.map((alarm) => (
          <a class="concern" href="#alarms">
            <State tone={alarm.severity}>{alarm.title}</State>
          </a>
        ))}
        {outage && (
          <a class="concern" id="outage" href="#alarms">
            <State tone="warning">
              It was not heard for about {lasted(outage.lasted_s + 1)} at {timeOfDay(outage.raised)}. If it restarted, its counts began again.
            </State>
          </a>
        )}
      </section>
      {audioSentBy(live, name).length > 0 && <Inputs live={live} device={name} />}
      {routes.length > 0 && (
        <section class="card scrolls">
          <h2>
            Routes
            <span class="dim">Counts are of packets, since each route began.</span>
          </h2>
          <Metered path={`${path}/meters`}>
            <Routes live={live} routes={routes} />
          </Metered>
        </section>
      )}
      <section class="card">
        {outputs > 0 && <RoutePlots plant={live.plant} history={history} device={device} />}
        <BoundPlot title="Clock error bound" history={history} />
      </section>
      {detail && outputs > 0 && (
        <section class="card">
          <h2>Gaps</h2>
          <Gaps live={live} device={name} detail={detail} />
        </section>
      )}
      <Labels live={live} device={live.plant.devices.get(name)!} />
      <Feeds live={live} device={name} />
    </div>
  );
}
