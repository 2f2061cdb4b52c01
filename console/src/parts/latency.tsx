// A receiver's latency, what its routes need of that, and the time that its packets have to spare.
import { usePoll } from "../api";

interface Latencies {
  receivers: { latency_ms: number; budget_ms: { needed: number } | null; margin_ms: number | null }[];
}

export function Latency({ of }: { of: string }) {
  const found = usePoll<Latencies>(`/latency?node=${encodeURIComponent(of)}`, 1000).value?.receivers[0];
  if (!found) return null;
  return (
    <div id="latency">
      <dt>Latency{found.budget_ms && `, needs ${found.budget_ms.needed.toFixed(2)} ms`}</dt>
      <dd>
        {found.latency_ms} ms{found.margin_ms !== null && `, ${found.margin_ms.toFixed(2)} to spare`}
      </dd>
    </div>
  );
}
