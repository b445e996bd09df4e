# 303. A queued deletion with `If-Match` erases an edit that its sender never saw

**Found** by a model testing the core from outside. It is the same as [bug 281](281-deletion-drops-unseen-edit.md).
