// Package recovery adapts the restored state of the durability group to its new history.
package recovery
