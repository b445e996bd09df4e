# 3673. False news made a holder set its backup aside

**Fixed.** Nothing was lost, and it took a device that has the radio key. **Found** by CI at 641a99c3, as `let-go-early` in case 36 of `FuzzMutatedFrames` with `-first 2`. An [earlier check](../bug-round-checks.md) had met the same once.

| Second | What happened |
| --- | --- |
| 13.04 | Device 2 pinned the owner's write, version 1887436810764002. The receipt was changed on its way. |
| 13.28 | One bit of device 2's news of it changed, so the owner heard of version 1957805554941666. It withdrew its write, and the false news spread. |
| 21.80 | The owner got the version back, and kept it as displaced. |
| 23.04 | It offered that body to device 2, as to a second holder. Device 2 moved its pin to displaced, which is reported as dropped. The bytes stayed on both disks. |
| 24.78 | Device 2 pinned a real successor. |

**Cause.** News is unsigned, so by itself it must not end a pin. But `placeBelow` set aside every offered version below the catalog's number, even one that was pinned there already.

**Fix.** A backup that is offered again stays pinned. A commit or its owner's word sets it aside, as if the offer had not come.

**Cost.** No bytes, draws or formats change. If the news is true, that holder sets the body aside when it sees the higher commit or compares with the owner, and not at the offer.

**Test.** `CAIRN_SLOW=1 go test ./internal/lab/stories -run 'FuzzMutatedFrames/seed#36' -first 2` fails without the fix. Neither the test nor the checker was changed.
