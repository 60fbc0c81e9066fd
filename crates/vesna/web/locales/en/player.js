// The player, and what it remembers.

export const PLAYER = {
  "player.title": "Player",
  "player.play": "Play",
  "player.pause": "Pause",
  "player.rewind": "Back 15 seconds",
  "player.forward": "Forward 15 seconds",
  "player.next": "Next episode",
  "player.gap": "Episode {first} is missing, or in a format that the player lacks.",
  "player.gapRange":
    "Episodes {first} to {last} are missing, or in a format that the player lacks.",
  "player.nextUnfinished": "The next episode is not downloaded yet.",
  "player.position": "Position",
  "player.speed": "Speed",
  "player.close": "Close the player",
  "player.error": "The browser cannot play this file, or it has been moved.",
  "player.chained":
    "This recording has several parts, and the browser plays only the first. Open the file in another player.",
  "player.missedSeek":
    "The browser cannot go to that point in this file. Open the file in another player.",
  "player.waiting": "Waiting for the recording…",
  "player.stopped": "The download is paused or has failed. Press Play to resume it.",
  "player.stalled": "This part has not arrived. Playback goes on if it does within five minutes.",
  "playback.heading": "Continue listening",
  "playback.continue": "Continue",
  "playback.played": "listened",
  "playback.position": "stopped at {position}",
  "playback.positionOf": "stopped at {position} of {duration}",
  "playback.mark": "Mark as listened",
  "playback.unmark": "Mark as not listened",
  "playback.forget": "Forget the position",
  "error.stream_absent": "This recording is neither on this computer nor being downloaded.",
  "error.stream_stopped": "The download is paused or has failed, and lacks this part.",
  "error.stream_stalled": "This part of the recording has not arrived within {timeout_s} seconds.",
};
