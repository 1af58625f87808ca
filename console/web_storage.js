// JSON values in "localStorage" or "sessionStorage". A disabled or full storage fails no query.

/** Returns null if `key` is absent or unreadable. */
export function loadValue(storageName, key) {
  try {
    return JSON.parse(window[storageName].getItem(key));
  } catch {
    return null;
  }
}

export function storeValue(storageName, key, value) {
  try {
    window[storageName].setItem(key, JSON.stringify(value));
  } catch (error) {
    console.warn(`cannot write ${key} to ${storageName}: ${error.message}`);
  }
}
