export const MIRROR = {
  "mirror.title": "Mirror",
  "mirror.purpose":
    "A mirror stores copies of other people’s recordings. That makes them faster to get, and keeps them if their holder is gone.",
  "mirror.risk":
    "You neither choose nor see these recordings, and they may be illegal where you live. They are encrypted, but without a passphrase whoever takes this computer also has the key. The command “vesna wipe” destroys them.",
  "mirror.quota": "Disk space, GB",
  "mirror.quotaHint":
    "100 GB is a good size. Copies are made outside peak hours, and give way when your disk fills up.",
  "mirror.shareDownloads": "Also pass on my own downloads",
  "mirror.agree": "I agree",
  "mirror.setUp": "Set up a mirror",
  "mirror.change": "Change the space",
  "mirror.turnOff": "Turn off",
  "mirror.turnOffTitle": "Turn off the mirror?",
  "mirror.turnOffText": "All of its copies are deleted. Your own files stay.",
  "mirror.off": "The mirror is off.",
  "mirror.loading": "The mirror is starting.",
  "mirror.usage": {
    one: "{count} copy in {used} of {quota}.",
    other: "{count} copies in {used} of {quota}.",
  },
  "mirror.diskLimit": "The disk can spare only {capacity}.",
  "mirror.copiesSeen": { one: "{count} copy seen", other: "{count} copies seen" },
  "mirror.guide": "Keep copies for others, if you accept the risk",

  "error.invalid_quota": "The space must be a number of gigabytes above 0, such as 100 or 0.5.",
};
