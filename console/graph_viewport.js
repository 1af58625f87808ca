// Panning, zooming and dragging in an SVG element.

const FIT_MARGIN = 55;
const MAX_FIT_SCALE = 1.1;
const SCALE_RANGE = [0.05, 4];
const DRAG_THRESHOLD_PIXELS = 4;

export class GraphViewport {
  #offset = { x: 0, y: 0 };
  #scale = 1;
  onBackgroundClick = () => {};
  /** Called after a pan, a zoom or a change of size. */
  onChange = () => {};

  /** `content` is the group in `svg` that is transformed. */
  constructor(svg, content) {
    this.svg = svg;
    this.content = content;
    svg.addEventListener("wheel", (event) => this.#handleWheel(event), { passive: false });
    const panContent = (deltaX, deltaY) => {
      this.#offset.x += deltaX * this.#scale;
      this.#offset.y += deltaY * this.#scale;
      this.#applyTransform();
    };
    this.addDragHandler(svg, panContent, () => this.onBackgroundClick());
    new ResizeObserver(() => this.onChange()).observe(svg);
  }

  /** Returns the bounds of a page element in graph coordinates. */
  getBounds(element) {
    const [origin, bounds] = [this.svg, element].map((owner) => owner.getBoundingClientRect());
    const convertX = (x) => (x - origin.left - this.#offset.x) / this.#scale;
    const convertY = (y) => (y - origin.top - this.#offset.y) / this.#scale;
    return {
      left: convertX(bounds.left),
      right: convertX(bounds.right),
      top: convertY(bounds.top),
      bottom: convertY(bounds.bottom),
    };
  }

  getTransform() {
    return { ...this.#offset, scale: this.#scale };
  }

  setTransform({ x, y, scale }) {
    this.#offset = { x, y };
    this.#scale = scale;
    this.#applyTransform();
  }

  /** `onDrag` receives each movement in graph coordinates; `onClick` a press without one. */
  addDragHandler(element, onDrag, onClick = () => {}) {
    let previous = null;
    let isDragging = false;
    element.addEventListener("pointerdown", (event) => {
      if (event.button !== 0) return;
      event.stopPropagation();
      element.setPointerCapture(event.pointerId);
      [previous, isDragging] = [event, false];
    });
    element.addEventListener("pointermove", (event) => {
      if (!previous) return;
      const [deltaX, deltaY] = [event.x - previous.x, event.y - previous.y];
      isDragging ||= Math.hypot(deltaX, deltaY) > DRAG_THRESHOLD_PIXELS;
      if (!isDragging) return;
      previous = event;
      onDrag(deltaX / this.#scale, deltaY / this.#scale);
    });
    element.addEventListener("pointerup", () => previous && !isDragging && onClick());
    element.addEventListener("lostpointercapture", () => (previous = null));
  }

  fitContent() {
    const { width, height } = this.svg.getBoundingClientRect();
    if (width === 0) return;
    const box = this.content.getBBox();
    this.#scale = Math.min(
      MAX_FIT_SCALE,
      width / (box.width + FIT_MARGIN),
      height / (box.height + FIT_MARGIN),
    );
    this.#offset = {
      x: width / 2 - (box.x + box.width / 2) * this.#scale,
      y: height / 2 - (box.y + box.height / 2) * this.#scale,
    };
    this.#applyTransform();
  }

  #handleWheel(event) {
    event.preventDefault();
    const { left, top } = this.svg.getBoundingClientRect();
    const [x, y] = [event.x - left, event.y - top];
    const [minScale, maxScale] = SCALE_RANGE;
    const scale = Math.min(maxScale, Math.max(minScale, this.#scale * 0.998 ** event.deltaY));
    const ratio = scale / this.#scale;
    this.#offset = { x: x - (x - this.#offset.x) * ratio, y: y - (y - this.#offset.y) * ratio };
    this.#scale = scale;
    this.#applyTransform();
  }

  #applyTransform() {
    const { x, y } = this.#offset;
    this.content.setAttribute("transform", `translate(${x} ${y}) scale(${this.#scale})`);
    this.onChange();
  }
}
