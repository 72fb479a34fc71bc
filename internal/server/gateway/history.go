package gateway

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// setGeneration gives subject the generation that a core has just returned, and the history that has it.
func (e *enrollment) setGeneration(ctx context.Context, subject *principal.Principal, generation uint64) error {
	if raftgroup.IsLaterHistory(generation, e.runtime.Trust.GetRegistry().GetVersion()) {
		if err := e.runtime.Core.RefreshRegistry(ctx); err != nil {
			return err
		}
	}
	registry := e.runtime.Trust.GetRegistry()
	history, found := principal.FindHistory(registry, generation)
	if !found || raftgroup.IsLaterHistory(generation, registry.GetVersion()) {
		return errcode.New(errcode.Unavailable, "%s has site registry version %d, whose history lacks generation %d",
			e.runtime.Principal, registry.GetVersion(), generation)
	}
	subject.Generation, subject.History = generation, history
	return nil
}
