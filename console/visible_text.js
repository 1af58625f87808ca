// Makes strings that differ also look different.

// Control, format, private and unassigned characters, those that fonts draw as nothing or as a
// blank, and every separator but the space. A tab and a line feed lay out a query's text.
const INVISIBLE = /(?![ \t\n])[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}\u2800\ufffc\u{1d159}]/gu;
// They would cover adjacent lines, and their normalization takes quadratic time.
const STACKED_MARKS = /\p{M}{5,}/gu;
// With its accents, or with the rest of its Hangul syllable.
const LETTER = /[^][\p{M}\u1160-\u11ff]*/gu;
// Spaces that cannot be counted, and text that looks like the output of this module.
const NEEDS_QUOTES = /^$|^[ "]| $| {2}|[\t\n]|\\u/;

function escapeCodeUnits(text) {
  return text.replace(/[^]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/** The escapes are those of JSON. They cover the bidirectional controls, which reverse text. */
export function escapeInvisibleCharacters(text) {
  const escaped = text.replace(INVISIBLE, escapeCodeUnits).replace(STACKED_MARKS, escapeCodeUnits);
  if (escaped === escaped.normalize()) return escaped;
  // A letter with a combining accent looks like the composed letter.
  return escaped.replace(LETTER, (letter) =>
    letter === letter.normalize() ? letter : letter.replace(/\P{ASCII}+/gu, escapeCodeUnits),
  );
}

/** Formats a string value for display, without quotes where that is unambiguous. */
export function formatVisibleString(text) {
  return escapeInvisibleCharacters(NEEDS_QUOTES.test(text) ? JSON.stringify(text) : text);
}
