//go:build !unix

package setup

func checkWriteAccess(string) error { return nil }
