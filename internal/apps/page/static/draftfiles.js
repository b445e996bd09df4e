// @ts-check
// The files of drafts, by their keys. A photo would not fit beside the rest of its draft, in localStorage.

/** @import { Body } from "./reader.js" */

/** @type {Promise<IDBDatabase> | undefined} */
let database;

/** Returns a request's result once it has taken effect. @param {(files: IDBObjectStore) => IDBRequest} ask */
async function transact(ask) {
  database ??= new Promise((resolve, reject) => {
    const opening = indexedDB.open("drafts");
    Object.assign(opening, { onupgradeneeded: () => opening.result.createObjectStore("files"), onsuccess: () => resolve(opening.result), onerror: reject });
  });
  const transaction = (await database).transaction("files", "readwrite");
  const request = ask(transaction.objectStore("files"));
  await new Promise((oncomplete, onabort) => Object.assign(transaction, { oncomplete, onabort }));
  return request.result;
}

/** @param {string} key @returns {Promise<{id: number, body: Body} | undefined>} */
export const loadFile = (key) => transact((files) => files.get(key)).catch(() => undefined);

/** Reports whether the browser had room. @param {string} key @param {number} id @param {Body} body */
export const storeFile = (key, id, { type, bytes }) => transact((files) => files.put({ id, body: { type, bytes } }, key)).then(() => true, () => false);

/** @param {string} key */
export const dropFile = (key) => transact((files) => files.delete(key)).catch(() => undefined);
