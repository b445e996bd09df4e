// @ts-check
// The device's refusals in a responder's words. Its own sentences are for programmers.

/** By a refusal's reason, or else its error with dashes for spaces. @type {Map<string, string>} */
export const reasons = new Map(Object.entries({
  "no-holder": "No device in reach has it.",
  "channel-busy": "The radio is too busy to bring it just now.",
  "only-older": "Only an older version is in reach.",
  "unknown-item": "This device has not heard of it. It may exist beyond the devices in reach.",
  "archived": "If there is such an item, it has been put away at the base, which is out of reach.",
  "catching-up": "This device is still catching up on news from the others.",
  "no-time": "No other device took a copy in time.",
  "alone": "No other device is in reach.",
  "twin": "Another running device has this one's name. Switch one of them off.",
  "no-room": "There is not enough free space.",
  "no-fix": "This device has no position yet.",
  "superseded": "The item has changed since.",
  "order-unknown": "This device cannot tell whether the item has changed since.",
  "condition-failed": "The item was changed in the meantime, or this was made over a write that was not saved.",
  "not-found": "It is no longer there.",
  "disk-full": "This device's storage is full or failing.",
  "damaged": "This device's storage has damaged it.",
  "busy": "This device has too much to do. Try again in a moment.",
  "no-token": "This device wants its password. Reload the page.",
  "internal-error": "Something went wrong on this device.",
}));
