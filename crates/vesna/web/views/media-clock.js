// The true position and duration of a recording. A browser estimates the duration of an MP3 file
// without a header from its first frames, counts a capture of a broadcast from the broadcast's
// start, and has no duration for a FLAC file from a pipe. The node reads them from the whole file.

/** @typedef {{ start_s: number, duration_s: number, is_chained: boolean }} Timeline */

/** A duration of the browser's that is wrong by less than this share is taken for the true one. */
const MAX_ERROR_SHARE = 0.02;

export class MediaClock {
  /** @type {Timeline | null} Absent while the file is incomplete. */
  timeline = null;
  #media;
  /** The browser's first duration, by which it finds the byte for a time. */
  #estimateSeconds = NaN;
  /** What the last seek has added to the browser's time. */
  #offsetSeconds = 0;

  /** @param {HTMLMediaElement} media */
  constructor(media) {
    this.#media = media;
  }

  getPosition() {
    return Math.max(0, this.#media.currentTime - this.#getStart() + this.#offsetSeconds);
  }

  /** Not finite if it is unknown. */
  getDuration() {
    return this.timeline?.duration_s || this.#media.duration - this.#getStart();
  }

  /**
   * Whether the recording has been played to its end, or to within `restSeconds` of a duration
   * that is no estimate.
   * @param {number} positionSeconds
   * @param {number} restSeconds
   */
  isAtEnd(positionSeconds, restSeconds) {
    if (this.timeline?.is_chained) return false;
    const isNearEnd = this.getDuration() - positionSeconds <= restSeconds;
    return this.#media.ended || (this.timeline !== null && isNearEnd);
  }

  /** Whether the browser has ended a chain of streams, of which it plays only the first. */
  isCutShort() {
    return this.#media.ended && this.timeline?.is_chained === true;
  }

  /** Must be called when the browser has read the headers. Returns whether its times are wrong. */
  handleMetadata() {
    this.#estimateSeconds = this.#media.duration;
    return this.#getScale() !== 1;
  }

  /** @param {number} seconds */
  seekTo(seconds) {
    const positionSeconds = Math.max(0, seconds);
    const mediaSeconds = positionSeconds * this.#getScale();
    this.#offsetSeconds = positionSeconds - mediaSeconds;
    this.#media.currentTime = this.#getStart() + mediaSeconds;
  }

  /**
   * Returns `seconds` of a stored position. One that was stored before the file was complete counts
   * from the broadcast's start.
   * @param {number} seconds
   */
  convertStored(seconds) {
    const isTimestamp = seconds >= this.#getStart() && seconds > (this.timeline?.duration_s ?? 0);
    return isTimestamp && !this.timeline?.is_chained ? seconds - this.#getStart() : seconds;
  }

  #getStart() {
    return this.timeline?.start_s ?? 0;
  }

  #getScale() {
    if (this.#getStart() > 0) return 1;
    const scale = this.#estimateSeconds / (this.timeline?.duration_s ?? 0);
    return Number.isFinite(scale) && scale > 0 && Math.abs(scale - 1) > MAX_ERROR_SHARE ? scale : 1;
  }
}
