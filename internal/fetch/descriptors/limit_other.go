//go:build !unix

package descriptors

func getLimit() int { return 8 << 10 }
