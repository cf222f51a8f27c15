apiVersion: v2
name: moefed
description: The nodes of a moefed cluster. docs/kubernetes.md has the steps.
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.27.0-0"
