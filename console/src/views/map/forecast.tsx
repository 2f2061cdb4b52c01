// The question that is put to `what-if`, and its answer in words.
import { Polled, Refusal } from "../../api";
import { Net, State } from "../../parts/marks";
import { Plant } from "../../plant";
import { Tone, worse } from "../../tones";
import { Network, networks, Outputs, Verdict } from "../../types";
import { number, pageOf, range } from "../../words";

/** One fault, in the words of `corvane fault`. */
export interface Choice {
  event: string;
  label: string;
  node?: string;
}

export const powerOff = (node: string): Choice => ({ event: `power-off node="${node}"`, label: `Switch off ${node}`, node });

export function unplug(plant: Plant, node: string, network: Network): Choice {
  const link = plant.uplink(node, network)?.name;
  return { event: `cut link="${link}"`, label: `Unplug ${link}`, node };
}

/** A zone's name is any text, so it is escaped as a pattern, then for TOML, and then as one word. */
export function powerOffZone(zone: string): Choice {
  const word = `zone=${JSON.stringify(zone.replace(/[*?[]/g, "[$&]"))}`;
  return { event: `power-off '${word.replace(/['\\]/g, "\\$&")}'`, label: `Switch off zone ${zone}` };
}

const lists = {
  silent: ["failing", "Silent"],
  uncertain: ["unknown", "Maybe silent"],
  gaps: ["failing", "With gaps"],
  unlocked: ["failing", "Unlocked"],
  uncertain_clocks: ["unknown", "Maybe unlocked"],
  on_backup: ["warning", "On their other source"],
  unprotected: ["unprotected", "Unprotected"],
  holdover: ["warning", "In holdover"],
} as const;
type List = keyof typeof lists;
const listNames = Object.keys(lists) as List[];

type Harmed = { why: string } & ({ node: string } | (Outputs & { stream: string }));
export type Forecast = { verdict: Verdict; summary: string; notes: string[]; nodes: string[] } & Record<List, Harmed[]>;

const hostOf = (harmed: Harmed) => ("node" in harmed ? harmed.node : harmed.receiver);

export function tonesForeseen(forecast?: Forecast): Map<string, Tone> {
  const tones = new Map<string, Tone>();
  for (const list of listNames) {
    for (const host of forecast?.[list].map(hostOf) ?? []) tones.set(host, worse(tones.get(host) ?? "good", lists[list][0]));
  }
  return tones;
}

const mostOpen = 12;
const mostListed = 200;

function HarmedList({ list, harmed }: { list: List; harmed: Harmed[] }) {
  const [tone, heading] = lists[list];
  return (
    <details id={list} open={harmed.length <= mostOpen}>
      <summary>
        <State tone={tone}>{`${heading}: ${number(harmed.length)}`}</State>
      </summary>
      {harmed.slice(0, mostListed).map((each) => (
        <p>
          <a href={pageOf(hostOf(each))}>{hostOf(each)}</a>
          {"stream" in each && ` ${range(each.output, each.channels)} ← ${each.stream}`}
          <small>{each.why}</small>
        </p>
      ))}
      {harmed.length > mostListed && <p class="dim">“corvane what-if” lists them all.</p>}
    </details>
  );
}

/** An earlier answer is never left standing, since what is broken may have changed. */
export function Answer({ polled: { value: forecast, error } }: { polled: Polled<Forecast> }) {
  if (error) return <State tone="unknown">No answer: {error instanceof Refusal ? error.message : "no contact"}</State>;
  if (!forecast) return <p class="dim">Asking…</p>;
  return (
    <>
      <p id="forecast" role="status">
        <State tone={forecast.verdict === "protected" ? "good" : forecast.verdict}>{forecast.summary}</State>
      </p>
      {forecast.notes.length > 0 && <p class="dim">{forecast.notes.join(" ")}</p>}
      {listNames.map((list) => forecast[list].length > 0 && <HarmedList key={list} list={list} harmed={forecast[list]} />)}
    </>
  );
}

/** The other things that can be done to the same box. */
export function Alternatives({ plant, to, onChoose }: { plant: Plant; to: Choice; onChoose: (other: Choice) => void }) {
  const { node } = to;
  if (!node) return null;
  const press = (other: Choice) => ({ "aria-pressed": other.event === to.event, onClick: () => onChoose(other) });
  return (
    <div class="bar" role="group" aria-label={`What of ${node}`}>
      <button {...press(powerOff(node))}>Power</button>
      {networks.map((network) => {
        const link = plant.uplink(node, network);
        return (
          link && (
            <button {...press(unplug(plant, node, network))} aria-label={`Its ${network} cable`} title={`To ${link.upper}`}>
              <Net network={network} />
              Cable
            </button>
          )
        );
      })}
    </div>
  );
}
