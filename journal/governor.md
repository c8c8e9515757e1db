# Finding a line's rate, and yielding to its owner

- **Status.** Current.
