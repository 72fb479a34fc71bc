// Command fedstore is the client, every node role and the simulator.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/fedstore/fedstore/internal/base/gcpacing"
	"github.com/fedstore/fedstore/internal/base/threadlimit"
	"github.com/fedstore/fedstore/internal/cli"
)

func main() {
	threadlimit.LimitProcessors()
	gcpacing.Start()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
