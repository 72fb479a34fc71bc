package simtest

import (
	"fmt"
	"testing"
)

// WaitForWarning returns the message of the warning of kind and node, once `status` at site shows it.
func (f *Federation) WaitForWarning(t testing.TB, site, kind, node string) (message string) {
	t.Helper()
	WaitUntil(t, func() error {
		var status struct {
			Warnings []struct{ Kind, Node, Message string }
		}
		if err := f.RunJSON(t.Context(), f.GetAdminProfile(site), &status, "status"); err != nil {
			return err
		}
		for _, warning := range status.Warnings {
			if warning.Kind == kind && warning.Node == node {
				message = warning.Message
				return nil
			}
		}
		return fmt.Errorf("the warnings are %+v, expected %s of %s", status.Warnings, kind, node)
	})
	return message
}
