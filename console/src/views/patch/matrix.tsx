// The scrolling crosspoint matrix. Pointing only ever chooses a cell: nothing is patched by a stray touch.
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { Grid, Line } from "./axes";
import { cell, labelSizes, paint } from "./paint";

interface Props {
  grid: Grid;
  whenEmpty: string;
  row: number;
  column: number;
  onChoose: (row: Line, column: Line) => void;
  onToggle: (axis: "rows" | "columns", line: Line) => void;
  onEnter: () => void;
}

const moves: Record<string, [rows: number, columns: number] | undefined> = {
  ArrowUp: [-1, 0],
  ArrowDown: [1, 0],
  ArrowLeft: [0, -1],
  ArrowRight: [0, 1],
  PageUp: [-10, 0],
  PageDown: [10, 0],
};

const within = (value: number, least: number, most: number) => Math.max(least, Math.min(most, value));

export function Matrix({ grid, whenEmpty, row, column, onChoose, onToggle, onEnter }: Props) {
  const frame = useRef<HTMLDivElement>(null);
  const canvas = useRef<HTMLCanvasElement>(null);
  const rows = grid.rows.lines;
  const columns = grid.columns.lines;
  const [size, setSize] = useState<[number, number]>([0, 0]);
  const { labelWidth, labelHeight } = labelSizes(...size);

  const repaint = () => {
    const { clientWidth: width, clientHeight: height, scrollLeft: left, scrollTop: top } = frame.current!;
    const sheet = canvas.current!;
    const pixels = { width: Math.round(width * devicePixelRatio), height: Math.round(height * devicePixelRatio) };
    if (sheet.width !== pixels.width || sheet.height !== pixels.height) Object.assign(sheet, pixels);
    Object.assign(sheet.style, { width: `${width}px`, height: `${height}px` });
    const pen = sheet.getContext("2d", { alpha: false })!;
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    paint(pen, grid, { left, top, width, height, row, column, labelWidth, labelHeight });
  };
  useLayoutEffect(repaint, [grid, row, column, size]);
  useLayoutEffect(() => {
    const box = frame.current!;
    const watcher = new ResizeObserver(() => setSize([box.offsetWidth, box.offsetHeight]));
    watcher.observe(box);
    return () => watcher.disconnect();
  }, []);
  useEffect(() => {
    const box = frame.current!;
    if (row < 0 || column < 0) return;
    box.scrollTop = within(box.scrollTop, labelHeight + (row + 1) * cell - box.clientHeight, row * cell);
    box.scrollLeft = within(box.scrollLeft, labelWidth + (column + 1) * cell - box.clientWidth, column * cell);
  }, [rows[row]?.key, columns[column]?.key]);

  const click = ({ offsetX: x, offsetY: y }: MouseEvent) => {
    const across = x >= labelWidth && columns[Math.floor((x - labelWidth + frame.current!.scrollLeft) / cell)];
    const down = y >= labelHeight && rows[Math.floor((y - labelHeight + frame.current!.scrollTop) / cell)];
    if (down && across) {
      for (const [axis, line] of [
        ["rows", down],
        ["columns", across],
      ] as const) {
        if (line.depth === 0 && !line.open) onToggle(axis, line);
      }
      onChoose(down, across);
    } else if (down && x < labelWidth) {
      onToggle("rows", down);
    } else if (across && y < labelHeight) {
      onToggle("columns", across);
    }
  };
  const press = (event: KeyboardEvent) => {
    if (rows.length === 0 || columns.length === 0 || event.ctrlKey || event.metaKey) return;
    const move = moves[event.key];
    if (move)
      onChoose(
        rows[within(row + move[0], 0, rows.length - 1)],
        columns[within(column + move[1], 0, columns.length - 1)],
      );
    else if (event.key.toLowerCase() === "r" && rows[row]) onToggle("rows", rows[row]);
    else if (event.key.toLowerCase() === "s" && columns[column]) onToggle("columns", columns[column]);
    else if (event.key === "Enter") onEnter();
    else return;
    event.preventDefault();
  };

  return (
    <div
      class="matrix"
      ref={frame}
      tabIndex={0}
      role="application"
      aria-label="Crosspoints"
      onScroll={repaint}
      onKeyDown={press}
    >
      <div style={{ width: labelWidth + columns.length * cell, height: labelHeight + rows.length * cell }}>
        <canvas ref={canvas} onClick={click} />
      </div>
      {(rows.length === 0 || columns.length === 0) && (
        <p class="empty" role="status">
          {whenEmpty}
        </p>
      )}
    </div>
  );
}
