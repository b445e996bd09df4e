// @ts-check
// Fingers on the map.

/** A gloved tap slides by up to this much. */
const tapPx = 12;
/** Two fingers that part or close by this factor zoom one step. */
const pinchFactor = 1.6;

/**
 * A drag moves the ground with the finger, a tap beside the markers brings that spot to the middle, and a pinch zooms.
 * @param {HTMLElement} map @param {{pan: (right: number, down: number) => void, zoom: (steps: number) => void, done: () => void}} act
 */
export function onGestures(map, { pan, zoom, done }) {
  /** @type {PointerEvent | undefined} */
  let last;
  let apartPx = 0;
  const apart = (/** @type {TouchList} */ touches) => Math.hypot(touches[0].clientX - touches[1].clientX, touches[0].clientY - touches[1].clientY);
  map.addEventListener("touchstart", (event) => {
    event.preventDefault(); // left to itself the browser takes a quick drag for a fling, and swallows the next tap to stop it
    if (event.touches.length === 2) [last, apartPx] = [undefined, apart(event.touches)];
  });
  map.addEventListener("touchmove", ({ touches }) => {
    const factor = touches.length === 2 ? apart(touches) / apartPx : 1;
    if (factor < pinchFactor && factor > 1 / pinchFactor) return;
    apartPx = apart(touches);
    zoom(factor > 1 ? -1 : 1);
  });
  map.onpointerdown = (event) => void (event.isPrimary && (last = event));
  map.onpointermove = (event) => {
    if (last?.pointerId !== event.pointerId || event.buttons === 0) return;
    const [right, down] = [last.clientX - event.clientX, last.clientY - event.clientY];
    if (last.type === "pointerdown" && Math.hypot(right, down) < tapPx) return;
    map.setPointerCapture(event.pointerId);
    last = event;
    pan(right, down);
  };
  map.onpointerup = (event) => {
    if (last?.pointerId !== event.pointerId) return;
    const { left, top, width, height } = map.getBoundingClientRect();
    const tapped = last.type === "pointerdown";
    const marker = tapped && document.elementFromPoint(last.clientX, last.clientY)?.closest("button");
    last = undefined;
    if (marker) return marker.click();
    if (tapped) pan(event.clientX - left - width / 2, event.clientY - top - height / 2);
    done();
  };
}
