// Talks to the controller that served this page, or to a peer that leads in its place, with this tab's token.
import { useEffect, useRef, useState } from "preact/hooks";

export class Refusal extends Error {
  constructor(readonly status: number, why: string, readonly ticket?: string, readonly code?: string, readonly outcome?: string) {
    super(why);
  }
}

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (text: string) => sessionStorage.setItem("token", text),
  forget: () => sessionStorage.removeItem("token"),
};

let controller = location.origin;
const unanswered = new Set<AbortController>();

let peers: string[] = [];
export const setPeers = (all: string[]) => void (peers = all);
/** The show's controllers but for the one that this page talks to. */
export const otherControllers = () => peers.filter((peer) => peer !== controller);

/** A frozen controller would keep its questions for seconds, so they are given up, and their askers ask again. */
export function turnTo(peer: string) {
  if (peer === controller) return;
  controller = peer;
  unanswered.forEach((abort) => abort.abort());
}

interface Question {
  method?: string;
  body?: object;
  of?: string;
  patienceMs?: number;
}

/** Throws a Refusal if the controller says no, and something else if it says nothing. */
export async function fetchText(path: string, { method, body, of = controller, patienceMs = 4000 }: Question) {
  const abort = new AbortController();
  const timer = setTimeout(() => abort.abort(), patienceMs);
  unanswered.add(abort);
  try {
    const response = await fetch(`${of}/api/v1${path}`, {
      method,
      body: body && JSON.stringify(body),
      headers: token.get() ? { authorization: `Bearer ${token.get()}` } : {},
      signal: abort.signal,
      cache: "no-store",
      redirect: "manual",
    });
    if (response.type === "opaqueredirect") throw new Refusal(307, "this controller does not lead");
    const text = await response.text();
    if (response.ok) return text;
    const { error, ticket, code, outcome } = JSON.parse(text);
    throw new Refusal(response.status, error, ticket, code, outcome);
  } finally {
    clearTimeout(timer);
    unanswered.delete(abort);
  }
}

export const ask = async <T>(path: string, question: Question = {}): Promise<T> =>
  JSON.parse(await fetchText(path, question));

export const sdpOf = (stream: string, isAnnounced = false) =>
  fetchText(`/streams/${encodeURIComponent(stream)}/sdp${isAnnounced ? "?announced=true" : ""}`, {});

export const pause = (ms: number) => new Promise((resume) => setTimeout(resume, ms));

export interface Polled<T> {
  value?: T;
  heardAt?: number;
  error?: unknown;
}

const retryMs = 500;

/** The polls that get no answer, each with the time of the first question that had none. */
const inVain = new Map<object, number>();
export const unansweredSince = () => Math.min(...inVain.values());

/**
 * Asks for `path` whenever `version` changes, and every `everyMs`, unless either is null. It keeps the last answer
 * through a failure and tries again, which is all the reconnection that there is.
 */
export function usePoll<T>(path: string | null, everyMs: number | null, version?: unknown): Polled<T> {
  const [state, setState] = useState<Polled<T> & { path?: string }>({});
  const nudge = useRef(() => {});
  useEffect(() => nudge.current(), [version]);
  useEffect(() => {
    if (path === null) return setState({});
    let wanted = true;
    const poll = {};
    (async () => {
      while (wanted) {
        const nudged = new Promise<void>((resume) => (nudge.current = resume));
        const askedAt = performance.now();
        try {
          const value = await ask<T>(path);
          inVain.delete(poll);
          if (wanted) setState({ path, value, heardAt: performance.now() });
          await (everyMs === null ? nudged : Promise.race([nudged, pause(everyMs)]));
        } catch (error) {
          if (error instanceof Refusal) inVain.delete(poll);
          else if (wanted && !inVain.has(poll)) inVain.set(poll, askedAt);
          if (wanted) setState((before) => ({ ...(before.path === path && before), path, error }));
          await pause(retryMs);
        }
      }
    })();
    return () => ((wanted = false), inVain.delete(poll));
  }, [path, everyMs]);
  return state.path === path ? state : {};
}
