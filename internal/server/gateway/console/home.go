package console

import (
	"context"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/principal"
)

func showHome(ctx context.Context, e *exchange) error {
	if e.viewer.Profile.Principal.Role == principal.RoleAdmin {
		return showSites(ctx, e)
	}
	return withReadTimeout(showNames)(ctx, e)
}

func showNames(ctx context.Context, e *exchange) (err error) {
	var view struct {
		Collections []client.Collection
		Projects    []client.Project
	}
	if view.Collections, view.Projects, err = e.viewer.ListNames(ctx); err != nil {
		return err
	}
	return e.renderPage("names", "Data", view)
}
