// What a route sounds or looks like at its receiver: peak meters, or a small picture.
import { useEffect, useRef } from "preact/hooks";
import { Picture, Reading } from "../types";

const floorDb = -60;

export function Levels({ channels, reading }: { channels: number; reading?: Pick<Reading, "peaks_dbfs"> }) {
  const peaks = Array.from({ length: channels }, (_, channel) => reading?.peaks_dbfs[channel] ?? -Infinity);
  const loudest = Math.max(...peaks);
  return (
    <div class="levels">
      <div class="bars">
        {peaks.map((peak) => (
          <i style={{ "--level": `${Math.max(0, 100 - (100 * peak) / floorDb)}%` }} />
        ))}
      </div>
      <span>
        {!reading
          ? "no signal"
          : loudest === -Infinity
          ? "silence"
          : loudest > -0.1
          ? "CLIP"
          : `${loudest.toFixed(0)} dB`}
      </span>
    </div>
  );
}

/** BT.709, narrow range. */
function imageOf({ width, height, ycbcr }: Picture) {
  const bytes = atob(ycbcr);
  const image = new ImageData(width, height);
  for (let pixel = 0; pixel < width * height; ++pixel) {
    const [y, cb, cr] = [16, 128, 128].map((zero, part) => bytes.charCodeAt(3 * pixel + part) - zero);
    image.data.set(
      [1.164 * y + 1.793 * cr, 1.164 * y - 0.213 * cb - 0.533 * cr, 1.164 * y + 2.112 * cb, 255],
      4 * pixel,
    );
  }
  return image;
}

export function Thumbnail({ reading }: { reading?: Reading }) {
  const canvas = useRef<HTMLCanvasElement>(null);
  useEffect(() => {
    if (!reading?.picture || !canvas.current) return;
    Object.assign(canvas.current, { width: reading.picture.width, height: reading.picture.height });
    canvas.current.getContext("2d")!.putImageData(imageOf(reading.picture), 0, 0);
  }, [reading?.picture?.ycbcr]);
  return reading?.picture ? (
    <canvas class="thumbnail" ref={canvas} role="img" aria-label="The picture" />
  ) : (
    <span class="dim">no picture</span>
  );
}
