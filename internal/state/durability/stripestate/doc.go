// Package stripestate is the part of the durability group that places fragments: stores and disks, manifests, the index
// of groups, repairs and the deletion queue. It does not know what refers to a stripe.
package stripestate
