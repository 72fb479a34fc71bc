package client

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// failWithheldItems fails the withheld items within the target, which no agent lists or saves. info has their number.
func (r *protectRun) failWithheldItems(ctx context.Context, info *pb.NameInfo) error {
	if info.GetWithheldCount() == 0 {
		return nil
	}
	for entry, err := range r.client.List(ctx, r.target, ListOptions{Recursive: true, Linearizable: true}) {
		if err != nil {
			return err
		}
		if entry.isWithheld {
			r.failures.addFailure([]byte(entry.Path), errcode.New(errcode.Denied, "it is withheld, and is not saved until the owner "+
				"of its collection confirms it with 'fedstore project add --confirm-withheld'"))
		}
	}
	return nil
}
