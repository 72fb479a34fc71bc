package gateway

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// setGeneration gives subject the generation that a core has just returned, and the history that has it.
func (e *enrollment) setGeneration(ctx context.Context, subject *principal.Principal, generation uint64) error {
	if raftgroup.IsLaterHistory(generation, e.runtime.Trust.GetDirectory().GetVersion()) {
		if err := e.runtime.Core.RefreshDirectory(ctx); err != nil {
			return err
		}
	}
	directory := e.runtime.Trust.GetDirectory()
	history, found := principal.FindHistory(directory, generation)
	if !found || raftgroup.IsLaterHistory(generation, directory.GetVersion()) {
		return errcode.New(errcode.Unavailable, "%s has directory version %d, whose history lacks generation %d",
			e.runtime.Principal, directory.GetVersion(), generation)
	}
	subject.Generation, subject.History = generation, history
	return nil
}
