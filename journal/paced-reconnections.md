# Pacing reconnections at their source

## Problem

A rolling restart by zones at the peak had a delivery p99 of 17 s, and some conversations froze for 59 s ([time-profile](time-profile.md)).
A stopping node ended all its tails at once, and each needed a signature's verification on another node.
