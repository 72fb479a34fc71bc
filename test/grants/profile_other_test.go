//go:build !linux

package grants

func checkReadOnlyProfile(s *study) { s.t.Skip("the test needs Linux") }
