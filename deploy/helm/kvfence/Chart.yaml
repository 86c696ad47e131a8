apiVersion: v2
name: kvfence
description: A fenced distributed cache of prompt state
type: application
version: 0.4.0
appVersion: "0.4.0"
kubeVersion: ">=1.27.0-0"
