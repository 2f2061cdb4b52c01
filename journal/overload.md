# An overload that fed itself

The causes, and what each change gained, are being measured.
