# A manual that a newcomer can read

**The problem.** The manual had 57,000 words, and no tutorial, glossary or reference. Each fixed bug had left a sentence on its corner case, so
explanation and exception stood side by side. A review found sentences that could not be understood without the source, and words such as
"tower" and "wave" in use pages before their definition. Most of its figures were of releases 0.2 to 0.8.

**What we did.** Each page now says what a thing is for, shows an example, and gives the limits that a user must plan for. The rest went to one of four places:

| What | Where |
|---|---|
| Signatures, options, settings and metrics | `docs/reference`, which `.ci/reference.py` generates |
| A command's rules, the fields of `status --json` and of a scenario | `--help`, and so the reference |
| Figures of earlier releases | [The journal](figures-up-to-0.9.0.md) |
| Corner cases, and the constants of timeouts and buffers | [The journal](details-cut-from-the-manual.md), word for word |

**The reference.** We weighed three ways, and built only the last.

- Sphinx or MkDocs, with Doxygen for C++, gives a site that must be built and hosted. The manual is read as Markdown in a checkout.
- Pages that are generated by the build and never committed cannot go stale, but every link to them is dead until somebody builds.
- Committed Markdown, from griffe for Python and tree-sitter for C++, needs neither PyTorch nor a compiler, and takes about 2 s. The stage `style` fails if it is stale.
  Commands come from the built program's `--help`, whose layout depends on the version of CLI11, so it is generated and checked only on Debian 12.

The first draft guessed from a constructor's types whether users call it. It hid that of `pt.Optimizer` and showed that of `Worker`, so the tool now has a list.

**The cost.** A test's docstring may quote a sentence that is now in the journal, and not on the page that it names. Those details are no longer kept up to date.
