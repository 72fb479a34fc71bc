//go:build !amd64 || purego

package threshold

func selectArithmetic() arithmetic { return portableArithmetic{} }
