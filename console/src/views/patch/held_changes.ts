// The changes that the controller holds and has not finished, whoever made them, and those that then came to nothing.
import { useEffect, useRef, useState } from "preact/hooks";
import { ask, pause, Refusal } from "../../api";
import { Reply, Request } from "../../types";
import { isOpenHere } from "./changes";

const everyMs = 1000;
const mostEntries = 1000;
const mostAskedInRound = 4;
const roundsOfALongWait = 3;

export interface Held extends Request {
  /** In which it has been pending, and no concern of this page's own retries. */
  rounds: number;
  /** Somebody may have stopped watching it, so its failure must be told. */
  hasWaited?: boolean;
  /** The round in which the controller was last asked about it alone. */
  askedIn?: number;
  /** Its time, while that has yet to come. */
  armedFor?: number;
  wasArmed?: boolean;
}

type Log = { entries: Request[]; last: number };

function hasFailed({ outcome, reason, hasWaited, wasArmed }: Held) {
  if (outcome === "refused") return !!(hasWaited || wasArmed);
  if (outcome !== "superseded") return !!wasArmed && reason.includes("locked");
  // Only an armed change meets a lock after it has been accepted.
  return reason.includes("is locked") || (!!wasArmed && !reason.includes("it was withdrawn"));
}

class Watch {
  readonly pending = new Map<string, Held>();
  failed: Held[] = [];
  private last?: number;
  private round = 0;

  /** `now` is show time in milliseconds, or NaN. */
  async look(now: number) {
    ++this.round;
    await this.readLog();
    const due = [...this.pending.values()].filter(({ armedFor = -Infinity }) => !(armedFor > now));
    for (const held of due) {
      if (++held.rounds >= roundsOfALongWait - 1) held.hasWaited = true;
      if (isOpenHere(held.id)) held.rounds = 1;
    }
    const stalest = due.sort((one, other) => (one.askedIn ?? 0) - (other.askedIn ?? 0)).slice(0, mostAskedInRound);
    await Promise.all(stalest.map((held) => this.askAbout(held, now)));
  }

  private async readLog() {
    const last = this.last ?? (await ask<Log>("/log?limit=1")).last;
    const unarmed = [...this.pending.values()].filter(({ armedFor }) => !armedFor);
    const oldest = this.last === undefined ? 0 : Math.min(last, ...unarmed.map(({ order }) => order - 1));
    const log = await ask<Log>(`/log?after=${Math.max(oldest, last - mostEntries / 2)}&limit=${mostEntries}`);
    const isNew = ({ order }: Request) => order > last;
    // A store that was lost counts afresh.
    this.last = log.last < last ? undefined : log.entries[log.entries.length - 1]?.order ?? last;
    for (const entry of log.entries) {
      const held = this.pending.get(entry.id);
      if (held && entry.outcome !== "pending") this.note(held, entry.outcome, entry.reason);
      if (!held && entry.outcome === "pending") this.pending.set(entry.id, { ...entry, rounds: 0 });
      else if (!held && isNew(entry) && hasFailed({ ...entry, rounds: 0 })) this.failed.push({ ...entry, rounds: 0 });
    }
  }

  private async askAbout(held: Held, now: number) {
    try {
      const { outcome, reason, at } = await ask<Reply>(`/requests/${encodeURIComponent(held.id)}?wait_ms=0`);
      const time = Date.parse(at ?? "");
      held.askedIn = this.round;
      held.armedFor = time > now ? time : undefined;
      if (held.armedFor) Object.assign(held, { wasArmed: held.wasArmed || reason.includes("armed"), rounds: 0 });
      this.note(held, outcome, reason);
    } catch (error) {
      if (!(error instanceof Refusal)) return;
      if (error.status === 404) this.note(held, "refused", "the controller no longer knows it");
      else if (error.outcome) this.note(held, error.outcome === "unavailable" ? "refused" : error.outcome, error.message);
    }
  }

  private note(held: Held, outcome: string, reason: string) {
    Object.assign(held, { outcome, reason });
    if (outcome !== "pending" && this.pending.delete(held.id) && hasFailed(held)) this.failed.push(held);
  }
}

export function useHeldChanges(showTime: string | null) {
  const [watch] = useState(() => new Watch());
  const [, setDrawn] = useState(0);
  const redraw = () => setDrawn((drawn) => drawn + 1);
  const time = useRef(showTime);
  time.current = showTime;
  useEffect(() => {
    let wanted = true;
    (async () => {
      for (; wanted; await pause(everyMs)) await watch.look(Date.parse(time.current ?? "")).then(redraw, () => {});
    })();
    return () => (wanted = false);
  }, []);
  return {
    waiting: [...watch.pending.values()].filter((it) => it.askedIn && it.rounds >= roundsOfALongWait),
    failed: watch.failed,
    dismiss: () => ((watch.failed = []), redraw()),
  };
}
