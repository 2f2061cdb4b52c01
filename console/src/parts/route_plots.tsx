// Loss, skew and margin over time, for one device or for the worst route of the show.
import { Plant } from "../plant";
import { Device, History } from "../types";
import { Plot } from "./plot";

export function RoutePlots({ plant, history, device }: { plant: Plant; history?: History; device?: Device }) {
  const window = (device ?? plant.topology).skew_window_ms;
  const losses = [
    { column: "red_loss_percent", colour: "red" },
    { column: "blue_loss_percent", colour: "blue", dashed: true },
  ];
  return (
    <div class="plots">
      <Plot title="Lost or late, % (red solid, blue dashed)" history={history} lines={losses} least={[0, 1]} />
      <Plot
        title={`Mean skew, ms that blue is behind (dots: the window)`}
        history={history}
        lines={[{ column: "skew_ms" }]}
        least={[-1.3 * window, 1.3 * window]}
        limits={[-window, window]}
      />
      <Plot
        title="Margin: ms to spare (a gap comes at 0)"
        history={history}
        lines={[{ column: "margin_ms" }]}
        least={[0, (device ?? plant.show).latency_ms]}
      />
    </div>
  );
}
