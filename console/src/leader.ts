// Keeps the page with whichever of a show's controllers leads. It is not reloaded, so a change under way carries on.
import { useEffect } from "preact/hooks";
import { ask, otherControllers, pause, setPeers, turnTo } from "./api";
import { Health } from "./types";

const everyMs = 300;
/** The page stays for so many rounds with a controller that it has turned to, which needs time to answer. */
const roundsOfTrial = 10;

/** While its controller `isSilent` and none leads, any that answers will do, since that can still mute. */
export function useLeader(peers: string[], isLost: boolean, isSilent: boolean) {
  useEffect(() => {
    setPeers(peers);
    let wanted = isLost;
    let onTrial = 0;
    const court = async (peer: string) => {
      for (; wanted; await pause(everyMs)) {
        const health = await ask<Health>("/health", { of: peer, patienceMs: 1000 }).catch(() => null);
        if (!wanted || !health) continue;
        const willDo = isSilent && otherControllers().includes(peer) && --onTrial < 0;
        if (health.controller.leading || willDo) turnTo(peer), (onTrial = roundsOfTrial);
      }
    };
    peers.forEach(court);
    return () => (wanted = false);
  }, [isLost, isSilent, peers.join()]);
}
