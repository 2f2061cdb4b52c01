// Paints the part of the matrix that is in sight, so a frame costs the same for any size of show.
import { shapes } from "../../parts/marks";
import { colour } from "../../parts/plot";
import { Tone, toneOfStanding, worst } from "../../tones";
import { Route } from "../../types";
import { Grid, Line } from "./axes";

export const cell = 32;

/** On a small screen the names give way, so that there are always cells to touch. */
export const labelSizes = (width: number, height: number) => ({
  labelWidth: Math.min(220, Math.round(0.4 * width)),
  labelHeight: Math.min(170, Math.round(0.42 * height)),
});

export interface Sight {
  left: number;
  top: number;
  width: number;
  height: number;
  labelWidth: number;
  labelHeight: number;
  /** The cursor. Negative if there is none. */
  row: number;
  column: number;
}

type Pen = CanvasRenderingContext2D;

const paths = new Map(Object.entries(shapes).map(([tone, shape]) => [tone, new Path2D(shape)]));
const arrows = { open: new Path2D("M-5-3h10l-5 7z"), closed: new Path2D("M-3-5v10l7-5z") };
const inks = new Map<string, string>();
const ink = (name: string) => inks.get(name) ?? inks.set(name, colour(name)).get(name)!;

function fill(pen: Pen, name: string, x: number, y: number, width: number, height: number) {
  pen.fillStyle = ink(name);
  pen.fillRect(x, y, width, height);
}

function mark(pen: Pen, routes: Set<Route>, x: number, y: number, isSummary: boolean) {
  const tone: Tone = worst([...routes].map((route) => toneOfStanding[route.standing]));
  if (isSummary && tone === "good") {
    pen.fillStyle = ink("good");
    pen.font = `bold 14px ${ink("font")}`;
    return pen.fillText(
      String(routes.size),
      x + cell / 2 - pen.measureText(String(routes.size)).width / 2,
      y + cell / 2 + 1,
    );
  }
  // A healthy crosspoint is quiet, so that a sick one stands out among a thousand.
  fill(pen, tone === "good" ? "calm" : tone, x + 2, y + 2, cell - 3, cell - 3);
  pen.save();
  pen.translate(x + 6, y + 6);
  pen.scale(0.875, 0.875);
  Object.assign(pen, {
    strokeStyle: ink(tone === "good" ? "good" : "page"),
    lineWidth: 2.6,
    lineCap: "round",
    lineJoin: "round",
  });
  pen.stroke(paths.get(tone)!);
  pen.restore();
}

/** At the end of a label of that `length`. Returns its width. */
function muteMark(pen: Pen, mute: NonNullable<Line["mute"]>, length: number) {
  const word = mute === "pending" ? "mute?" : "mute";
  pen.font = `bold 12px ${ink("font")}`;
  const width = pen.measureText(word).width + 8;
  fill(pen, mute === "pending" ? "pending" : "failing", length - width - 2, 8, width, cell - 15);
  pen.fillStyle = ink("page");
  pen.fillText(word, length - width + 2, cell / 2 + 1);
  return width;
}

/** Along the x axis from the origin, once that is turned by `turn`. The arrow stays upright. */
function label(pen: Pen, line: Line, length: number, chosen: boolean, turn = 0) {
  pen.rotate(turn);
  fill(pen, chosen ? "chosen" : line.depth === 0 ? "raised" : "card", 0, 1, length, cell - 1);
  const indent = 14 + 12 * line.depth;
  const room = length - (line.mute ? muteMark(pen, line.mute, length) : 0);
  pen.fillStyle = ink(line.depth === 2 && !chosen ? "dim" : "text");
  pen.font = `${line.depth === 0 ? "bold " : ""}15px ${ink("font")}`;
  pen.fillText(line.label, indent + 12, cell / 2 + 1, room - indent - 16);
  if (line.open === undefined) return;
  pen.translate(indent, cell / 2);
  pen.rotate(-turn);
  pen.fillStyle = ink("dim");
  pen.fill(line.open ? arrows.open : arrows.closed);
}

function inSight(lines: Line[], scrolled: number, margin: number, extent: number) {
  const first = Math.floor(scrolled / cell);
  return lines
    .slice(first, Math.ceil((scrolled + extent - margin) / cell))
    .map((line, i) => ({ line, index: first + i, at: margin + (first + i) * cell - scrolled }));
}

export function paint(pen: Pen, grid: Grid, sight: Sight) {
  const { labelWidth, labelHeight } = sight;
  const rows = inSight(grid.rows.lines, sight.top, labelHeight, sight.height);
  const columns = inSight(grid.columns.lines, sight.left, labelWidth, sight.width);
  pen.textBaseline = "middle";
  fill(pen, "page", 0, 0, sight.width, sight.height);
  for (const row of rows) {
    for (const column of columns) {
      const isSummary = row.line.depth === 0 || column.line.depth === 0;
      const lit = row.index === sight.row || column.index === sight.column;
      if (grid.canMeet(row.line, column.line))
        fill(pen, lit ? "chosen" : isSummary ? "raised" : "card", column.at + 1, row.at + 1, cell - 1, cell - 1);
      const routes = grid.routesAt(row.index, column.index);
      if (routes) mark(pen, routes, column.at, row.at, isSummary);
      if (row.index !== sight.row || column.index !== sight.column) continue;
      Object.assign(pen, { strokeStyle: ink("text"), lineWidth: 2 });
      pen.strokeRect(column.at + 1, row.at + 1, cell - 2, cell - 2);
    }
  }
  for (const { line, index, at } of rows) {
    pen.save();
    pen.translate(0, at);
    label(pen, line, labelWidth, index === sight.row);
    pen.restore();
  }
  for (const { line, index, at } of columns) {
    pen.save();
    pen.translate(at, labelHeight);
    label(pen, line, labelHeight, index === sight.column, -Math.PI / 2);
    pen.restore();
  }
  fill(pen, "page", 0, 0, labelWidth, labelHeight);
  pen.fillStyle = ink("dim");
  pen.font = `15px ${ink("font")}`;
  pen.fillText("Streams →", labelWidth - 90, 20);
  pen.fillText("Receivers ↓", 8, labelHeight - 18);
}
