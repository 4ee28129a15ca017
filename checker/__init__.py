"""Records a duotrain deployment under faults from the outside, and checks its promises."""
