package coreclient

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// prepareCommand gives the call of an ordered method a command, unless it belongs to that of ctx, and read indexes.
func (c *Connection) prepareCommand(ctx context.Context, method string) (context.Context, error) {
	rule := commandorder.GetRule(method)
	if rule == nil {
		return ctx, nil
	}
	if commandorder.GetCommand(ctx) == nil || rule.Flags&commandorder.SeparateCommand != 0 {
		ctx = commandorder.BeginCommand(ctx)
	}
	// The call itself reports a refusal.
	if err := commandorder.GetCommand(ctx).LoadReadIndexes(ctx, pb.NewCommandsClient(c)); ctx.Err() != nil {
		return ctx, err
	}
	return ctx, nil
}
