# Shared flows

Users copied the whole of a checkout to give it a second route. A `flow` is now the shared end of a path.

**It is written out in the resolver**, before steps get their ids. The checker, the checker of edits, the interpreter and the emitter never see one, so they cannot differ about it.
An argument that is a plain variable is that very variable, so a workflow keeps its version when its steps move into a flow. A test cuts 200 random programs into flows, and compares ids and versions.

**A flow does not return.** Its arms would need a way back too, and a hold's end would then depend on two texts. Every use that users wrote was the end of a request.

**It has no `once`.** One `once` in the text would be one for each use, and the text would promise what is not so.
The danger stays with two `once`s that reach one call, and `check` warns of it. It does so only if they have the same role and the same types of identity:
a mail flow that a sign-up and a password reset share is no mistake, and no mark could spare it the warning.
