// Keeps the page with whichever of a show's controllers leads. It is not reloaded, so a change under way carries on.
import { useEffect } from "preact/hooks";
import { ask, pause, setPeers, turnTo } from "./api";
import { Health } from "./types";

const everyMs = 300;

export function useLeader(peers: string[], isLost: boolean) {
  useEffect(() => {
    setPeers(peers);
    let wanted = isLost;
    const court = async (peer: string) => {
      for (; wanted; await pause(everyMs)) {
        const health = await ask<Health>("/health", { of: peer, patienceMs: 1000 }).catch(() => null);
        if (wanted && health?.controller.leading) turnTo(peer);
      }
    };
    peers.forEach(court);
    return () => (wanted = false);
  }, [isLost, peers.join()]);
}
