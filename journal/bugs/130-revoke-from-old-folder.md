# 130. Revoking a spare from an older copy of the incident's folder does nothing

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** `revoke` and `import` reported success, and the lost spare went on deleting records.

**Cause.** The copy knew only the first device of that name, so its list added nothing.

**Fix.** The file names the devices for which its folder has no replacement. `import` fails and names the spare if it knows of one, by a signature or by later word, and says so when a list adds nothing. The older folder can revoke `NAME/2`, since it derives the same key. A device that has never heard of the spare still cannot tell.

**Cost.** Importing a file from before a replacement exits 2 on a device that knows the replacement, though the list is taken.

**Test.** `revoke_files.txtar` in `cmd/cairn`. It failed before the fix, though at an earlier line; the script now holds.
