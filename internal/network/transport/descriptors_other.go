//go:build !unix

package transport

func getConnectionCapacity() int { return maxConnectionCount }
