// The true position and duration of a recording. The browser makes every seek by the headers of its
// stream, which the node supplies where the file lacks them. But it may estimate the duration, count
// a capture of a broadcast from the broadcast's start, or fail to reach a position.

/** @typedef {{ start_s: number, duration_s: number, is_chained: boolean }} Timeline */

/** Two times that differ by at most this are the same position. */
const TOLERANCE_SECONDS = 1;

export class MediaClock {
  /** @type {Timeline | null} Absent while the file is incomplete. */
  timeline = null;
  #media;
  /** @type {number | null} The position of the last seek, until the browser has played there. */
  #targetSeconds = null;

  /** @param {HTMLMediaElement} media */
  constructor(media) {
    this.#media = media;
  }

  getPosition() {
    if (this.#media.readyState === 0) return this.#targetSeconds ?? 0;
    const [seconds, originSeconds] = [this.#media.currentTime, this.#getOrigin()];
    // Until its first seek, Chromium counts some captures from 0.
    if (seconds < originSeconds - TOLERANCE_SECONDS) return seconds;
    return Math.max(0, seconds - originSeconds);
  }

  /** The position to continue from. A seek that the browser has missed must not move it. */
  getResumePosition() {
    return this.#targetSeconds ?? this.getPosition();
  }

  /** Not finite if it is unknown. */
  getDuration() {
    return this.timeline?.duration_s || this.#media.duration - this.#getOrigin();
  }

  /**
   * Whether the recording has been played to its end, or to within `restSeconds` of a duration
   * that is no estimate.
   * @param {number} positionSeconds
   * @param {number} restSeconds
   */
  isAtEnd(positionSeconds, restSeconds) {
    if (this.timeline?.is_chained || this.hasMissedSeek()) return false;
    const isNearEnd = this.getDuration() - positionSeconds <= restSeconds;
    return this.#media.ended || (this.timeline !== null && isNearEnd);
  }

  /** Whether the browser has ended a chain of streams, of which it plays only the first. */
  isCutShort() {
    return this.#media.ended && this.timeline?.is_chained === true;
  }

  /** Whether the browser has ended the recording at a seek to another position than its end. */
  hasMissedSeek() {
    if (!this.#media.ended || this.#targetSeconds === null) return false;
    const restSeconds = this.getDuration() - this.#targetSeconds;
    // Without a timeline, the duration may be an estimate that a stored position exceeds.
    return (this.timeline ? restSeconds : Math.abs(restSeconds)) > TOLERANCE_SECONDS;
  }

  /**
   * Seeks at once, or when the browser has read the headers.
   * @param {number} seconds
   */
  seekTo(seconds) {
    this.#targetSeconds = Math.max(0, seconds);
    if (this.#media.readyState === 0) return;
    this.#media.currentTime = this.#getOrigin() + this.#targetSeconds;
  }

  /** Must be called when the browser has read the headers. */
  handleMetadata() {
    const seconds = this.#targetSeconds ?? 0;
    if (seconds > 0 || this.#getOrigin() > 0) this.seekTo(seconds);
  }

  /** Must be called at each `seeking` and `timeupdate` event. */
  handleTimeChange() {
    const { currentTime, duration, ended, readyState, seeking } = this.#media;
    if (this.#targetSeconds === null || readyState === 0 || ended) return;
    const targetTime = this.#getOrigin() + this.#targetSeconds;
    // The browser's own controls seek too, and so does Play after the end.
    const isReplaced = Math.abs(currentTime - Math.min(targetTime, duration)) > TOLERANCE_SECONDS;
    const isPassed = currentTime > targetTime + TOLERANCE_SECONDS / 4;
    if (seeking ? isReplaced : isPassed) this.#targetSeconds = null;
  }

  /**
   * Takes the `timeline` of a file that has become complete, and goes on at the same sound.
   * @param {Timeline} timeline
   */
  adoptTimeline(timeline) {
    const seconds = this.getResumePosition();
    this.timeline = timeline;
    if (this.#getOrigin() > 0 && !this.#media.ended) this.seekTo(this.convertStored(seconds));
  }

  /**
   * Returns `seconds` of a stored position. One that was stored before the file was complete may
   * count from the broadcast's start.
   * @param {number} seconds
   */
  convertStored(seconds) {
    const { start_s = 0, duration_s = 0, is_chained = false } = this.timeline ?? {};
    const isTimestamp = seconds >= start_s && seconds > duration_s;
    return isTimestamp && !is_chained ? seconds - start_s : seconds;
  }

  /** The browser's time at the first sample. Its duration shows whether it counts what precedes that. */
  #getOrigin() {
    const { start_s = 0, duration_s = 0 } = this.timeline ?? {};
    return this.#media.duration > duration_s + start_s / 2 ? start_s : 0;
  }
}
