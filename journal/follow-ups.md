# Which record a follow-up is about

A wrong "evacuated" can cost a life, and a demoted one costs a scroll, so doubt demotes. The options were judged on paper; the faults were shown in Chromium.

## What its writer saw

`about=VERSION` was looked up when the form opened. These ways then headed a new record with an old one's "evacuated", or showed it there:

| Way | Now |
| --- | --- |
| an outdated copy on the screen; a screen that had not been refreshed | the item's screen hands the form the version that it shows |
| a restored draft; an open form that is reloaded | the draft and the address keep that version |
| a form opened while the record was deleted | `about=0`, which heads no record |
| a form opened on a record in the outbox | the form keeps when that was written, and finds its number on Save |
| an edit of a follow-up that went by its age | the edit writes down what the ages said before it |
| `cairn put`, or a name typed out on the page, after the name had passed on | it names the version that its user last read, or else the listed one |
| a follow-up to a version that has not arrived | the test was "at least this version", and is now equality |

The item and its follow-ups were also refreshed apart, so a new record could stand under the old headline for 2 s. They are now drawn together.
A follow-up that a search or the banner shows without its item says if it is about another version.

## The same record under a new number

Signing again, `restore` and ticking Urgent each give the same words a new version, which demoted every follow-up.

| Option | Against |
| --- | --- |
| Name the body's digest | The catalog has none. A new "two people" under a deleted one's name would be headed as evacuated. |
| Name the time of writing, which signing again and restoring keep | Ages are right only within 2 s + 1%, and released follow-ups have only a number. |
| Read that time from the version's number | It is the owner's wall clock, which may be anything. |
| Accept any version from the first to the present | Another record may lie between them, as after restoring over a deleted successor. |
| A parameter in the record's content type | A program that reads, edits and writes back would carry it into a changed record. A restored type would differ from the exported one. |
| A mark in the stored type, like the urgent one (chosen) | About 15 bytes in the notice of such a version, and 24 more in the bound of a type. |

The mark names the first of the equal versions, and how much older that is. Follow-ups that go by age need the second part, since ticking Urgent is a write of age 0.
Custody sets it when it signs, because only there is the replaced version certain. Saving the same words with no change gets no mark: that is news that they still hold.

Left open: a program that names a middle version of a chain, not its `same_as`, is demoted by the next link. One that names no version still goes by age.

## Corrections

Equality of versions also demoted every follow-up to a corrected record. [Bug 417](bugs/417-correction-drops-follow-up.md) has the rule that replaced it.

## What went wrong on the way

An item saved without a type is read as `application/octet-stream`, so the page's tick sent back another type. The comparison is now of types as they are served.

A test of follow-ups by age failed once, and the new order of requests was suspected. In eight tries the two writes were mostly under 35 ms apart, and on at least one of three
devices their ages were reversed in six: ages travel in steps of 50 ms. A tolerance would let a deletion and a new record slip inside it, so there is none, and such tests keep their writes 1 s apart.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Follow-ups

To say something about another's `OWNER/NAME`, save `NAME/@OWNER/LABEL`. Put the news in the label: names reach everyone, even where bodies do not.

The page, `get`, `ls` and the API give an item's follow-ups with it. An area that has the item, as for `--near`, has them too.

| Its writer saw | The follow-up |
| --- | --- |
| the present version | heads the item |
| one that the owner has edited since | heads it, marked "before the last edit" |
| one from before a deletion, a displaced one, or one that has not arrived | is listed apart |

`; about=VERSION` in its content type says which it saw, or else the ages do. The page and `put` name the version that you last read or wrote, but a change of urgency alone keeps the follow-up's own. A version that is restored, signed again or only changed in urgency keeps its follow-ups: its `same_as` names the first, which is the one to put in `about`. A photo's caption is `; caption="..."` in its type.
