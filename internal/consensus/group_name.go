package consensus

import "fmt"

// FormatGroup returns the name of group: "access", "durability" or "index-N".
func FormatGroup(group GroupID) string {
	switch group {
	case AccessGroup:
		return "access"
	case DurabilityGroup:
		return "durability"
	default:
		return fmt.Sprint("index-", group-GetIndexGroup(0))
	}
}
