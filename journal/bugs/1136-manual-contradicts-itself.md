# 1136. The manual contradicted itself in ten places

**Fixed.** **Found** by a model listing the promises. In each case one page stated a rule, and another its exception. The code did what the exception says, and is unchanged.

| One page said | It now also says |
| --- | --- |
| A client never gets an older version | The page is one client for each address |
| A superseded version is sent only if it is displaced | Or if it may be the last copy of a write |
| A backup is never evicted | That is the second holder's; a third can give way |
| `only in group` is the loss of the crew | It is of the group, not of the named crew |
| A repeated parameter gets 400 | Which five may be repeated |
| `wait` is 5 s by default | A large body gets longer |
| The promises hold across links | No valid run has shown that for thousands of devices |
| A power cut can tear `get --out` | An error cannot, as the command's help promises |
| Each device has the others' positions | Those of another site reach only the ends of links |
| New backups come within 60 s | From when the loss is known |

**Test.** None reads the manual's meaning.
