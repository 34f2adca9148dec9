// Command kestrel rolls inspection models out to a fleet of plants. One binary plays every role.
package main

import (
	"os"

	"kestrel/internal/cli"
)

func main() { os.Exit(cli.Main()) }
