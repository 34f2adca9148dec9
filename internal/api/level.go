package api

// ActionRaiseLevel is that of an admin who has raised the fleet's level without storing anything that needs it.
const ActionRaiseLevel Action = "raise_level"
