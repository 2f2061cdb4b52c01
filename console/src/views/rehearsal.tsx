// Breaks a rig on purpose, beside the alarms that follow. The alarms are never told what was broken.
import { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { ask } from "../api";
import { Live } from "../live";
import { AlarmCard } from "../parts/alarm_card";
import { Net } from "../parts/marks";
import { networks } from "../types";
import { lasted, matches } from "../words";

const spans = [5, 15, 60, 300];
const mostHosts = 8;

type Button = (label: ComponentChildren, deed: string, ...words: string[]) => ComponentChildren;

function Switches({ live: { plant }, button, search }: { live: Live; button: Button; search: string }) {
  const racks = plant.zones.flatMap((zone) => zone.racks.filter((rack) => matches(search, rack.name, zone.name)));
  return (
    <>
      {racks.map((rack) => (
        <tr>
          <th scope="row">
            {rack.name} <span class="dim">switches</span>
          </th>
          <td>
            {networks.map((network) => {
              const link = plant.uplink(rack[network] ?? "", network);
              return (
                link &&
                button(
                  <>
                    <Net network={network} />
                    Pull
                  </>,
                  `Pull ${link.name}`,
                  "cut",
                  `link=${link.name}`,
                  "carrier_down=true",
                )
              );
            })}
          </td>
          <td>
            {networks.map(
              (network) =>
                rack[network] &&
                button(
                  <>
                    <Net network={network} />
                    Kill
                  </>,
                  `Kill ${rack[network]}`,
                  "power-off",
                  `node=${rack[network]}`,
                ),
            )}
          </td>
        </tr>
      ))}
    </>
  );
}

function Hosts({ live: { plant }, button, search }: { live: Live; button: Button; search: string }) {
  const hosts = plant.zones.flatMap((zone) => zone.hosts).filter(({ name, zone }) => matches(search, name, zone));
  return (
    <>
      {hosts.slice(0, mostHosts).map(({ name }) => (
        <tr>
          <th scope="row">{name}</th>
          <td>
            {networks.map((network) => {
              const link = plant.uplink(name, network)!.name;
              return button(
                <>
                  <Net network={network} />
                  Pull
                </>,
                `Pull ${link}`,
                "cut",
                `link=${link}`,
                "carrier_down=true",
              );
            })}
          </td>
          <td>{button("Kill", `Kill ${name}`, "power-off", `node=${name}`)}</td>
        </tr>
      ))}
      {hosts.length > mostHosts && (
        <tr>
          <td colSpan={3} class="dim">
            Search to find the other {hosts.length - mostHosts}.
          </td>
        </tr>
      )}
    </>
  );
}

export function Rehearsal({ live }: { live: Live }) {
  const [span, setSpan] = useState(15);
  const [search, setSearch] = useState("");
  const [deeds, setDeeds] = useState<string[]>([]);
  const inject = async (deed: string, words: string[]) => {
    const body = { event: [...words, `for=${span}s`] };
    const outcome = await ask<{ targets: number }>("/faults", { method: "POST", body }).then(
      ({ targets }) => (targets > 0 ? `for ${lasted(span)}` : "nothing fits that just now"),
      (error) => (error.status ? `refused: ${error.message}` : "the controller did not answer"),
    );
    setDeeds((before) => [`${deed}: ${outcome}`, ...before].slice(0, 8));
  };
  const button: Button = (label, deed, ...words) => (
    <button aria-label={deed} disabled={!!live.forbidden} onClick={() => inject(deed, words)}>
      {label}
    </button>
  );
  return (
    <>
      <section class="card stack">
        <h2>
          Break something<span class="dim">{live.forbidden ?? "This is a rig. Each fault mends itself."}</span>
        </h2>
        <div class="bar" role="group" aria-label="For how long">
          For{" "}
          {spans.map((each) => (
            <button aria-pressed={each === span} onClick={() => setSpan(each)}>
              {lasted(each)}
            </button>
          ))}
        </div>
        <div class="bar">
          {button("Kill the grandmaster", "Kill the grandmaster", "power-off", "role=grandmaster")}
          {networks.map((network) =>
            button(
              <>
                <Net network={network} />
                Kill all of {network}
              </>,
              `Kill all of ${network}`,
              "power-off",
              "role=switch",
              `network=${network}`,
            ),
          )}
        </div>
        <input
          type="search"
          placeholder="Find a switch or a device"
          aria-label="Find a switch or a device"
          value={search}
          onInput={(event) => setSearch(event.currentTarget.value)}
        />
        <table class="list">
          <tr>
            <th />
            <th>Cable or uplink</th>
            <th>Power</th>
          </tr>
          <Switches live={live} button={button} search={search} />
          <Hosts live={live} button={button} search={search} />
        </table>
      </section>
      <div class="stack sticks">
        {live.alarms.map((alarm) => (
          <AlarmCard key={alarm.key} alarm={alarm} brief />
        ))}
        {live.alarms.length === 0 && <p class="card empty">No alarms.</p>}
        {deeds.length > 0 && (
          <section class="card" role="log">
            <h2>What you did</h2>
            {deeds.map((deed) => (
              <p>{deed}</p>
            ))}
          </section>
        )}
      </div>
    </>
  );
}
