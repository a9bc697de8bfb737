# A restart after a retried stream missed rows

**Found by** an independent test of the fixes. An epoch took its stream in two parts, with an edit between them, and entered the first loop again after a caught error. A restart trained that part's rest again, and never the stream's last rows.

**Cause.** The restart's loop ends where the first try did. It then [does without the retry](restart_without_a_retry_is_refused_its_edit.md), whose batches nobody drew.

**Fix.** At that edit, the restart goes on in the loop's stream, and passes over the retry's batches while they match. If the retry had another stream, that draws one batch more from this one.

**Set aside.** Joining both tries' records would mislead a restart that does enter the loop twice. A refusal would also stop a script that has no further use for the stream.

**Test.** The script of this name.
