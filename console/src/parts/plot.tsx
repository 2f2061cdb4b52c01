// A strip chart of the last ten minutes.
import { useEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import { History } from "../types";

export const colour = (name: string) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

interface Props {
  title: string;
  history?: History;
  lines: { column: string; colour?: string; dashed?: boolean }[];
  /** The axis always reaches this far, so that noise does not look like trouble. */
  least: [number, number];
  /** Where trouble begins. */
  limits?: number[];
}

const height = 170;

function drawLimits(plot: uPlot, limits: number[]) {
  const { ctx: pen, bbox } = plot;
  pen.save();
  Object.assign(pen, { strokeStyle: colour("dim"), lineWidth: devicePixelRatio });
  pen.setLineDash([2 * devicePixelRatio, 4 * devicePixelRatio]);
  for (const limit of limits) pen.stroke(new Path2D(`M${bbox.left} ${plot.valToPos(limit, "y", true)}h${bbox.width}`));
  pen.restore();
}

function optionsFor({ lines, least, limits = [] }: Props, width: number): uPlot.Options {
  const axis = {
    stroke: colour("dim"),
    grid: { stroke: colour("line"), width: 1 },
    ticks: { show: false },
    font: `13px ${colour("font")}`,
  };
  const ago = (s: number) => (s === 0 ? "now" : s % 60 === 0 ? `${-s / 60} min ago` : `${-s} s ago`);
  return {
    width,
    height,
    padding: [10, 20, 0, 0],
    legend: { show: false },
    cursor: { show: false },
    hooks: { drawAxes: [(plot) => drawLimits(plot, limits)] },
    scales: {
      x: { time: false, range: (_, oldest) => [Math.min(oldest, -60), 0] },
      y: { range: (_, low, high) => [Math.min(least[0], low * 1.1), Math.max(least[1], high * 1.1)] },
    },
    axes: [
      { ...axis, size: 28, space: 90, incrs: [15, 30, 60, 120, 300], values: (_, ticks) => ticks.map(ago) },
      { ...axis, size: 56 },
    ],
    series: [
      {},
      ...lines.map((line) => ({
        stroke: colour(line.colour ?? "text"),
        width: 2,
        dash: line.dashed ? [6, 5] : undefined,
        points: { show: false },
      })),
    ],
  };
}

export function Plot(props: Props) {
  const holder = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot>();
  useEffect(() => {
    const place = holder.current!;
    const made = (plot.current = new uPlot(optionsFor(props, place.clientWidth), [[]], place));
    const watcher = new ResizeObserver(() => made.setSize({ width: place.clientWidth, height }));
    watcher.observe(place);
    return () => (watcher.disconnect(), made.destroy());
  }, []);
  useEffect(() => {
    const { columns = [], points = [] } = props.history ?? {};
    const column = (name: string) => points.map((point) => point[columns.indexOf(name)]);
    plot.current!.setData([column("seconds") as number[], ...props.lines.map((line) => column(line.column))]);
  }, [props.history]);
  return (
    <figure class="plot">
      <figcaption>{props.title}</figcaption>
      <div ref={holder} />
    </figure>
  );
}

export const BoundPlot = ({ title, history }: { title: string; history?: History }) => (
  <Plot
    title={`${title}, ns (locked below the dots)`}
    history={history}
    lines={[{ column: "bound_ns" }]}
    least={[0, 600]}
    limits={[500]}
  />
);
