# No server started where only Slurm resolves a node's name

An independent check against Slurm's manual found it, and that the warning of the time limit ended a starting run without a word.

**Cause.** The script took each NodeName for an address, and set its handler late.

**Fix.** A name that does not resolve gives way to its NodeAddr. One that does is kept, since NodeAddr may be on a slower network. A first handler says to give more time.

**Test.** The script of this name.
