export const GUIDE = {
  "guide.title": "Getting started",
  "guide.friend": "Add a friend",
  "guide.friendText":
    "Vesna connects only to people you trust, and reaches everyone else through them. One of you makes an invite, and the other enters it.",
  "guide.share": "Share your recordings, if you like",
  "guide.shareText":
    "Choose a folder. Others can find and download its files without being told whose they are.",
  "guide.search": "Search and listen",
  "guide.searchText":
    "Type a few words above, but nothing personal: the words are not secret. Or browse the archive by station, programme and year.",
};
