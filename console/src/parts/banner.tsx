// The one line that answers "is the show safe?". It is above every view.
import { useEffect } from "preact/hooks";
import { countOfMutes } from "../mutes";
import { Tone } from "../tones";
import { Health } from "../types";
import { counted, lasted, number, someOf } from "../words";
import { Icon } from "./marks";

type Line = [tone: Tone, word: string, why: string];

function lineFor(health: Health | undefined, staleMs: number | null): Line {
  if (staleMs !== null) {
    const age = health ? `Everything below is ${lasted(staleMs / 1000)} old. ` : "";
    return ["unknown", "No contact", `${age}Devices do not need the controller to play. Reconnecting…`];
  }
  if (!health) return ["unknown", "Connecting", ""];
  const { verdict, routes, alarms, controller } = health;
  if (!controller.leading) return ["unknown", "Standby", controller.trouble ?? `${controller.name} does not lead.`];
  if (verdict === "unknown" && health.unheard.length)
    return ["unknown", "Unknown", `This controller has not heard ${someOf(health.unheard)}, which may know of more routes.`];
  if (verdict === "unknown")
    return ["unknown", "Unknown", alarms[0]?.title ?? "The controller has only just begun to listen to the plant."];
  if (verdict === "protected") {
    const pending = routes.pending > 0 ? `, and ${number(routes.pending)} pending` : "";
    if (routes.protected + routes.pending === 0) return ["good", "Protected", "Nothing is patched yet."];
    return ["good", "Protected", `${counted(routes.protected, "route")} on both networks${pending}.`];
  }
  const grave = alarms.filter((alarm) => alarm.severity !== "warning").sort((one, other) => +!!one.shelved - +!!other.shelved);
  const others = grave.length > 1 ? ` (and ${counted(grave.length - 1, "other fault")})` : "";
  const cause = grave.length === 0 ? "" : `${grave[0].title}${others}. `;
  const word = verdict === "failing" ? "Failing" : "Unprotected";
  const rest = routes.unprotected > 0 ? `, ${number(routes.unprotected)} unprotected` : "";
  const [seen, unseen] = [routes.failing - health.unseen_routes, health.unseen_routes];
  if (seen > 0) return [verdict, word, `${cause}${counted(seen, "route")} failing${unseen > 0 ? `, ${number(unseen)} out of sight` : ""}${rest}.`];
  if (unseen > 0) return [verdict, word, `${cause}${counted(unseen, "route")} out of sight${rest}.`];
  if (routes.unprotected > 0) return [verdict, word, `${cause}${counted(routes.unprotected, "route")} on one network.`];
  if (grave.some((alarm) => !alarm.clearing)) return [verdict, word, cause];
  return [verdict, word, "A moment ago. This clears after five good seconds."];
}

export function Banner({ health, staleMs }: { health?: Health; staleMs: number | null }) {
  const [tone, word, why] = lineFor(health, staleMs);
  const fresh = staleMs === null ? health : undefined;
  const warnings = fresh?.alarms.filter((alarm) => alarm.severity === "warning" && !alarm.shelved) ?? [];
  const leader = fresh?.controller.leader;
  useEffect(() => void (document.title = `${word} · Corvane`), [word]);
  return (
    <div class={`banner ${tone}`}>
      <Icon tone={tone} />
      <strong id="verdict" role="status">
        {word}
      </strong>
      <p>
        {why} {leader && /^https?:/.test(leader) && <a href={leader}>Go to the leader</a>}
      </p>
      {!!fresh?.muted_outputs && (
        <a class={`mutes ${fresh.pending_mutes ? "pending" : ""}`} href="#outputs/:muted">
          {countOfMutes(fresh.muted_outputs, fresh.pending_mutes, (outputs) => counted(outputs, "output"))}
        </a>
      )}
      {warnings.length > 0 && (
        <a class="warnings" href="#alarms">
          <Icon tone="warning" />
          <span>{tone === "good" ? warnings[0].title : counted(warnings.length, "warning")}</span>
          {tone === "good" && warnings.length > 1 && `+${warnings.length - 1}`}
        </a>
      )}
    </div>
  );
}
