# The default waves and limits, with a soak that is short enough to watch.
version: v2
gate: {min_soak: 10s}
