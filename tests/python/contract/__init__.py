"""Whole scripts, as users write them, held to the contract in docs/pytorch.md.

Each runs in processes of its own, so that it can be killed, in lockstep and in the default mode.
"""
