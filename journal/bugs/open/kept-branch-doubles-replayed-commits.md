# The parent of a kept branch's tip has each replayed commit twice

This is [fixed](../fixed/kept-branch-doubles-replayed-commits.md).
